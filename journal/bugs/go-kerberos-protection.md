# The Go client cannot use Kerberos with integrity or privacy

- **Found by** an independent model tester: with the default `protection`, its first call fails.
- **Cause.** Release 2.3.0 of the client negotiates the protection and unwraps replies, but sends its requests in plain text.
- **No change.** A server that accepted them would let anyone on the network path read and inject calls, which is what the setting forbids.
  The client works with `protection: authentication`.
- **Test.** `GoClientTest.encryptsCallWithKerberos`, an expected failure. `authenticatesWithKerberos` is its control.
