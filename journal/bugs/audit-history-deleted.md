# Failed syncs and restarts deleted the audit history

- **Found by:** an independent model tester.
- **Symptom:** after four seconds of failed syncs, 0 of 20 synced entries remained.
- **Cause:** every attempt to begin a file deleted the oldest and created another, and retention counted files. Each clean
  restart also begins a file.
- **Fix:** an empty newest file is reused, and a short file counts toward `audit.max-files` in proportion to its size.
  Deleting only after the new file has synced lines was rejected, because a full disk would then never regain space.
- **Test:** `AuditLogTest.restartsDeleteNoHistory` and `failedAttemptsToCreateAFileDeleteNoHistory`.
- **Cost:** there can be more than `audit.max-files` files. The bound on their total size is unchanged.
