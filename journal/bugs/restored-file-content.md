# After a restore, a file that had been truncated had other bytes

- **Found by:** model testers; the gaps of the first fix partly by their reading.
- **Symptom:** a file with a truncation and an append after the backup read as 1,000 old and 3,096 new bytes.
- **Cause:** replicas that were newer than their block were offered as a last resort. Their stamp and length did not show whether
  they still started with the block's bytes.
- **Failed attempt:** the last 8 of every 2,048 stamps counted a block's truncations, and all others meant "never truncated".
  That trusted 99.6% of an earlier release's stamps and misread the rest, even without a rollback. A 988b1ed active continued
  inside the reserved range. Equal counts could stem from different truncations, the count saturated, and neither a forced
  recovery nor a second restore changed it. A truncation that was running at the backup skipped the check.
- **Fix:** a newer replica needs proof. Every stamp has a 20-bit tag, which an append keeps and a truncation changes
  (`GenerationStamps`). A block's first stamp after a rollback starts a branch, which only backups with the same stamp and length
  accept. Stamps of the current incarnation are not lost and need no tag, so a rolling upgrade is unaffected. A replica without
  proof is not offered, copied or recovered, and is kept while its block has no valid one.
- **Regression, found by a model tester's reading:** files with an append that an earlier release had lost became unreadable at the
  upgrade, for good. Trusting them would keep the wrong bytes, so `force-recovery` now accepts such replicas for one named file.
  Its first version did so for every forced recovery, and changed a test to expect the rewritten bytes; a model tester caught both.
- **Why the regression has no automatic repair:** take two clusters of 988b1ed, each with a file of 100 bytes and stamp counter `s`. In
  one the file is `A*10 B*90`, and the Java client appends `B*800`. In the other it is `A*100`, is truncated to 10, and the Go client
  appends `B*890`. Each history uses the one stamp `s + 1`. The backups are equal, because they hold no checksum of file data, and so
  are the replicas with their checksums. Cutting them to 100 bytes is right in the first cluster and wrong in the second. Only the lost
  edits differ, and a restore does not have them. The runbook shows how to list and repair such files.
- **Rejected:** a new block ID per truncation copies the block, needs two IDs in the index, and still trusts an earlier release's
  truncations. Refusing every newer replica would make each appended file unreadable.
- **Tests:** `RollbackScenarioTest`, `RollbackModelTest`, `GenerationStampsTest`, and `RollbackTest` with an Apache DataNode.
- **Cost:** each new stamp advances the counter by 2^20, so a rollback raises it to `incarnation << 34`, and covers a billion lost
  stamps (31 days at the aged site's rate; reports raise the counter beyond that). A block that was appended to or recovered takes
  up to 7 bytes more, and about 14 more if its stamp no longer fits a sparse row. That is calculated: the aged benchmark still generates
  consecutive stamps. No format changed. A lost append of an
  earlier release now makes its file unreadable. So does a restore across an earlier rollback, for a block that changed both between
  the backup and that rollback and after it.
- **Open:** an earlier release gives an append, and a truncation with an append, the same block ID, stamp and length, so no rule
  can keep the first and refuse the second. It also allocates every integer, so any rule on stamps accepts some: here 17 of 2^20.
  The tags of two branches collide equally often, or always after 16 restores of one backup.
  `GenerationStampsTest.refusesEveryUntaggedStamp` is expected to fail.
