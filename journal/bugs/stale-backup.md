# A backup lacked acknowledged changes, and `restore` printed a false recovery point

- **Found by:** an independent model tester.
- **Symptom:** `backup --id` of a partitioned standby succeeded at txid 2 of 22. `restore` then named the file's creation time as
  the point after which changes are missing.
- **Cause:** nothing compared the source with the journal.
- **Fix:** `BackupFreshness` takes the log end of the active and the voters, and waits while the source approaches it. `--accept-stale`
  skips that, because an outage is when an operator most needs a copy. `restore` names the txid. A backup also no longer overwrites
  one with the same txid and another digest, which a forced claim makes possible.
- **Rejected:** printing the time of the last edit. Checkpoints do not record it. `admin checkpoint --id` stays unchecked: it
  prints its txid and promises no recovery point.
- **Test:** `BackupTest`.
- **Cost:** a backup during an outage needs the option.
