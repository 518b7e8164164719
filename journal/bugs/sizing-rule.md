# The sizing rule gave too small a machine

**Found by** the project's own runs: an aged namespace of 400 million inodes peaked at 46 GiB, where the table said 36.

**Cause.** The rule and the table described a freshly generated namespace. Only a note mentioned the aged one.

**Fix.** The [rule](../../docs/manual/sizing.md#memory-of-a-namespace-server) is now that of the aged namespace, and includes the margin of the memory alert.
No test covers it: the figures are calculated from [those runs](../aged-site-baseline.md).

**Not a bug.** The rows of deleted blocks still count against the memory limit. They stay resident, and new blocks reuse them
without raising the used bytes.
