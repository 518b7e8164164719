# A million expired leases took 100 minutes

**Found by** an independent model tester, by calculation.

**Cause.** A scan recovers at most 1,000 files, and the next one followed after 6 s, however fast those had closed.

**Fix.** The next scan follows the commit at once, while fewer than 2,000 block recoveries are under way.
Without that condition, absent DataNodes would accumulate a recovery for every open file within seconds.

**Test.** `LeaseExpiryTest`.
