# The load time was quadratic in the open files

**Found by** an independent model tester: 400,000 open files took 11 CPU seconds, and as many closed ones 0.6.

**Cause.** A checkpoint lists open files in hash order. Inserted in that order into a smaller table, they form one probe sequence.

**Fix.** The loader sizes the table first.

**Test.** `LoadCostTest.loadingOpenFilesTakesLessThanTwoProbesPerFile`.
