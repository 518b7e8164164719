# Delegation tokens across a failover

**No master keys.** HDFS derives a token's password from a rotating master key, and also journals
every token so that it can be renewed and cancelled. Given that record, the key adds nothing: qjfs
stores 32 random bytes in it instead. There is no rotation and no first key to wait for, and a leaked
checkpoint exposes only the tokens that it contains. As store records, tokens share the digest,
rollback and checkpoints of files.

**Who may refuse a token.** An `InvalidToken` error fails the client's job, and a standby or a deposed
active may lack a new token or a renewal. So a server that does not find a valid token runs a confirm
round and looks again; if the round fails, it answers `StandbyException`.

**Who may accept one.** Refusing all tokens on a standby would send every YARN task into its backoff
during a takeover. A standby therefore accepts the tokens that it knows. It can miss a cancellation by
its replay lag, which gives the holder no more than a connection opened just before the cancellation.

**A hole found while wiring.** The storage port trusts hosts by address, and at first shared its
dispatcher with the client port. Any process on a storage host could have made client calls there as
the superuser. That port now serves the storage protocols only; `KerberosTest` covers it.
