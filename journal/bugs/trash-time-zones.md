# The trash was emptied early after a failover to another time zone

- **Found by:** an independent model tester.
- **Symptom:** with an interval of 200 s, a server in UTC that took over from one in New York deleted a file 26 s after `-rm`.
- **Cause:** expiry depended only on the checkpoint's name, which is a local time without a zone.
- **Fix:** the rename of `Current`, by the server or by a client's `-expunge`, sets the directory's modification time. Both that
  time and the name must have expired. Names stay in local time, because clients parse them that way.
- **Related:** checkpoints named `yyMMddHHmmss-N`, which `-expunge` creates after a collision, were never deleted. HDFS parses
  only the prefix of a name and deletes them. qjfs now accepts that suffix, and no other.
- **Tests:** in `TrashEmptierTest`, `storesRenameTimeIndependentlyOfTimeZone`,
  `keepsCheckpointFromWesternTimeZoneForOneInterval` and `deletesCheckpointWithCollisionSuffix`.
- **Cost:** a checkpoint that was named in an eastern zone stays longer, as does one whose direct entries change. A client's
  `-expunge` still deletes by name, which the server cannot prevent.
