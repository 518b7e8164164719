# `chmod` was refused at the memory limit

**Found by** an independent model tester, by reading.

**Cause.** A mode below 0200 is encoded in one byte and any other in two, and every longer encoding counted as growth.

**Fix.** Only longer names count. The numeric fields can grow by a few bytes per inode at most.

**Test.** `MemoryAdmissionTest.permissionChangeIsServedAboveTheLimitWhateverItsEncodedLength`.
