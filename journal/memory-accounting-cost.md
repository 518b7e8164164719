# Cost of the memory accounts

Share of the flight recorder's samples with `MemoryAccounts` or `MemoryCharges` on the stack, in `StoreBenchmark 0.03 0.5` on a shared
4-core virtual machine, one run each:

| Phase | Before | After |
|---|---|---|
| Checkpoint load | 9.6% | 6.5% |
| Applying edits (unchanged code) | 5.4% | 4.4% |

The loader merged a chunk's accounts by reverting and repeating each delta, under a lock. It now adds the sums. Most of the rest is a map
update and an undo record for each change of the owner. Elapsed times varied too much to show the gain. Parallel replay was not profiled.
