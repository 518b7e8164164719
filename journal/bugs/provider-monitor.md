# The provider could deadlock, and stopped probing after an address change

Independent model testers found both by reading.

| Symptom | Cause | Fix | Test in `ClientRetryTest` |
|---|---|---|---|
| `close()` and all new connections of the JVM hang. | `close()` holds the provider's lock and waits for a connection, which waits for the monitor's lock. The monitor waits for the provider's. | The monitor takes no provider's lock while it holds its own. | `lockOfOneProviderDelaysNoOther` |
| A silent server costs the whole RPC timeout. | Hadoop resolves a name again, but the provider compared the new address with the old. | It also compares host names. | `providerLeavesASilentServerWhoseAddressHasChanged` |

**Not changed.** A standby that already forwards for a client also forwards its `msync`, so the provider may move a call from a
slow active to that standby. By reading, the call is then forwarded, and its retry at the active ends the forwarding.

The first fix was incomplete. The monitor chooses a provider at random for each probe, and the probe still took that provider's lock.
`lockOfOneProviderDelaysNoOther` therefore failed whenever the locked one was chosen, which CI showed. Probes now use a separate lock.

That second fix deadlocked in CI: Hadoop's `createProxyIfNeeded` calls the synchronized `getFallbackToSimpleAuth`, so a probe took the two
locks in the opposite order to `close()`. The provider now overrides that getter with a volatile read.
