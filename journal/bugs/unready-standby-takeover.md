# A standby without storage nodes took over before a ready one

- **Found by** an independent model tester, with three namespace servers: in 4 of 4 trials with a lease timeout of 4 s.
- **Cause.** Readiness compared a standby with the lease holder. Without a holder it expected no nodes, so every standby was ready.
- **Fix.** Without a holder's report, it compares with the best of the last holder and the other servers.
- **Test.** `ReadinessScenarioTest.standbyThatMissesOneNodeStaysUnreadyWhileNoServerHoldsTheLease`. The earlier test missed the
  bug because its ready standby claimed before the next evaluation. A variant without any node passes without the fix too.
