# Replacing disks in turn lost the whole namespace

- **Found by:** two independent model testers.
- **Symptom:** after a purge, each journal disk was replaced by the runbook and became `up`. When the active then lost its
  disk, no server had a checkpoint at or above the purge point.
- **Cause:** `JournalPurger` confirmed each checkpoint once. Nothing restored a copy, and neither admission nor status looked
  at copies.
- **Fix:** `CheckpointReplicator` lists every server's checkpoints once per second and restores missing copies from any
  holder. A journal server that has lost data is `recovering` until the copies are restored, and `admin status --wait` fails
  while fewer than a majority hold one.
- **Test:** `DiskReplacementTest` replaces every disk in turn, and each simulation run now ends by checking the copies.
  `CheckpointReplicatorTest`, `JournalHealthTest`.
- **Rejected:** requiring a copy before a server votes. The copy needs a journal majority, so that can deadlock.
- **Cost:** one listing per second from each namespace server to each server.
