# Secrets in backups

A backup was a copy of a checkpoint. With Kerberos, its reader could present every delegation token and sign block tokens.

| Option | Assessment |
|---|---|
| Encrypt the records with a key from the keytab or the TLS key | Not built. Both differ between servers, and change. |
| Encrypt them with a new shared key file | Not built. An upgraded cluster has none, so the default would stay unsafe. |
| The server writes a second checkpoint without them | Not built. It needs the disk space twice, and has no journaled digest. |
| Overwrite them with random bytes | Rejected. The restored cluster would sign with keys that the backup contains. |
| `qjfs backup` omits them while it downloads (chosen) | No new format and no key. A restore revokes all tokens anyway, and the active creates missing block keys. |

Wrong guess: that the two record types are all. The retry table has the reply of each recent `getDelegationToken`, with its password. The
backup omits that table too, so a call that is retried across a restore can be executed twice.

Only the chunks that start with generic records are rewritten. Data directories still contain the secrets, as those of HDFS do.
