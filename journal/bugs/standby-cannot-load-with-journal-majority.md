# A namespace server with a journal majority stayed `loading`

- **Found by:** an independent model tester.
- **Symptom:** the standby was down during a purge. After the active and jn1 crashed, it found no checkpoint on jn2 and jn3.
- **Cause:** any `f + 1` servers could confirm a checkpoint. That set need not intersect a majority of the journal servers.
- **Fix:** a majority of the journal servers must confirm. Namespace servers count only after a failed round while a journal
  disk is nearly full, because full disks could otherwise never be purged. The journal servers then get their copies after
  the purge.
- **Test:** `JournalPurgerTest.copiesOnNamespaceServersPermitNoPurge`, and the purge check of the simulation.
- **Cost:** with two namespace servers and three journal servers, a large checkpoint has four copies instead of two. A new,
  imported or upgraded cluster makes them at its start, and `admin status --wait` waits for that.
