# Full journal disks were never purged

- **Found by:** an independent model tester.
- **Symptom:** with a majority of full disks, no server became active, and `admin checkpoint` purged nothing.
- **Cause:** only the active purged, and a promotion needs space for its first record.
- **Fix:** after 3 s without an active, the standbys confirm copies and purge. Journal servers report their spare space, and
  a nearly full disk triggers a checkpoint if that allows a purge. A copy is refused if it would fill the disk.
- **Test:** `CheckpointReplicatorTest.standbyPurgesOnlyWhileNoServerIsActive`,
  `namespaceServersPermitAPurgeOnlyIfTheJournalDisksAreFull` and
  `fullJournalDiskRequestsACheckpointAndRetainsTheNewestEdits`.
- **Rejected:** a first draft purged the retained edits of a nearly full disk, which breaks the promise of
  `checkpoint.retained-edits`. A [later fix](bug-retained-edits-fill-journal-disks.md) does so once no majority has space.
