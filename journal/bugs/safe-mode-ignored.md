# A standby dropped `setSafeMode`

- **Found by** an independent model tester: in 10 of 20 new clients, `setSafeMode(ENTER)` returned and had no effect.
- **Cause.** `dfsadmin` sends the call to every server and fails on a rejection, so a standby answered it as a query. A client
  with a failover proxy sends the same bytes, but to one server only.
- **Fix.** A standby forwards every unchecked change of safe mode. Without an active it rejects the call after 10 s. A lagging
  standby forwards it too, unless the caller has a token, whose cancellation it may not have replayed.
- **Tests.** The three safe mode tests of `ForwardingTest`.
- **Cost.** `dfsadmin -safemode enter` fails at a standby that cannot forward, such as under an active of release 0.2.0.
- **Rejected.** Answering locally if the state already matches: the standby's state may be old.
