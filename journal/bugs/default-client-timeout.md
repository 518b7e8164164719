# Clients with the default files waited 2 minutes for a frozen machine

- **Found by** a model that compared the documents with the requirements, which ask for a takeover in seconds.
- **Cause.** Hadoop has no timeout per nameservice, and a [global short one](../client-failover.md) broke `saveNamespace`, `close()`,
  YARN and other clusters. The default files therefore set none.
- **Fix.** Hadoop expands variables whenever it reads a key, and an HDFS failover proxy reads the timeout from a private copy in which
  it has replaced `ipc.client.connect.max.retries.on.timeouts`. The files make that value -1, and the timeout depends on its sign:
  5 s there, 2 minutes elsewhere. Exactly the proxies that resend a call get the short timeout. The backoff is at most 200 ms, with
  600 attempts, so a long call outlasts its timeouts and the provider's keep-alives.
- **Tests.** The `defaultFiles` tests of `ClientRetryTest`.
- **Rejected.** A table of counts fails for any count that it lacks. Prefixing the count to a number also shortens YARN's timeout.
  Naming the provider fails every task that lacks its jar.
- **Cost.** Hadoop 2 cannot expand the value. Another HA nameservice in the same files gets the 5 s.
- **A mistake of the first fix.** It also shortened the connection attempts of the whole JVM from 20 s to 3 s, as a reviewing model found.
  Hadoop keeps that timeout per socket factory, so the same expansion now selects both the timeout and another factory for failover
  proxies. Their copy of the configuration does not name the nameservice, so other HA nameservices cannot be excluded.
- **A second one**, found by an independent model tester. For a proxy user, Hadoop 3.3.1 expands no `env.` variable, so
  `FileSystem.get` threw `NumberFormatException`. The files now also define the selector as plain keys, for Hadoop's default counts
  (`HadoopSettingsTest.timeoutsResolveWithoutEnvironmentLookups`).
