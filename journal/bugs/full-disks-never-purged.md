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
  `checkpoint.retained-edits`. A [later fix](retained-edits-fill-journal-disks.md) does so once no majority has space.

## The purge still depended on luck

- **Found by:** the same reproduction, in 1 of 10 runs on a busy machine.
- **Wrong guess:** that the member list needed space. It is in the state file, which is overwritten in place.
- **Cause:** each claim made the full servers fail and close their connections for a lease timeout, and the candidate wrote to them again
  within milliseconds of their return. The standbys purge only in a periodic task that sees a majority, so it had to hit those moments several times.
- **Fix:** a server that cannot write the start of a spare segment says so in its status, and nobody claims, or continues a claim,
  unless a majority has space.
- **Rejected:** a longer delay between claims only improves the odds. Refusing the promise would block a claim that needs all servers.
- **Test:** `HealingScenarioTest.serversWithFullDisksStayConnectedUntilThereIsSpace`.
