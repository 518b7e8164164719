# Unusable settings were accepted

**Found by** a model that tried zero, empty and huge values.

**Cause.** Only numbers had ranges. A zero interval or lease limit, a duration near the range of nanoseconds, a default block size
that `create` refuses, a memory limit beyond the address space, and an empty path or user name all passed the parser.

**Fix.** Ranges also apply to durations, no value may be blank, and the block sizes and `bind-host` are checked.

**Test.** `ClusterConfigTest.rejectsValueWithWhichNoServerWorks`.
