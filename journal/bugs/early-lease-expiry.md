# A renewed lease expired before its limit

**Found by** an independent model tester: another client took over a file before the soft limit had passed.

**Cause.** The lease clock advances in steps, and a renewal was dated at the start of the current step. A step lasts 100 ms, or, since the
[fix of late expiries](late-lease-expiry.md), as long as a background change waits for its commit. A new active's first step also
includes time before its takeover.

**Fix.** `BackgroundChanges` announces each step before it begins, and a timer starts at its end.

**Test.** `BackgroundChangesTest.leaseLastsForItsSoftLimitAfterARenewal`; mutation `lease-starts-before-renewal`.

**Cost.** A lease can last 100 ms longer.
