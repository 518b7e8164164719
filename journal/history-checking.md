# Checking histories of real processes

**Problem.** Linearizability checking is exponential in the number of concurrent calls, and a call without a
reply stays concurrent with every later one. We want runs of 100 million calls and 1,000 failovers, in bounded
memory, with renames and recursive deletes, which rule out checking each path by itself.

| Option | Assessment |
|---|---|
| Check the whole history afterwards | Not built: memory grows with the run, and each failover adds unknown outcomes. |
| Track the set of possible states online, per group | Not built: an unknown outcome never leaves that set. |
| Rounds of 400 operations, each in a new directory | Chosen: unknown outcomes end with their round, and a failure comes with a short history. |

A round that is checked at once proves durability only for a fraction of a second. So each group keeps 16 ended
rounds in the namespace and reads a random one back before checking it; two stay until the end of the run.

## Is the model right?

It was written from our reading of HDFS's semantics, not from our servers, and first run against Apache HDFS 3.5.0, where no
round passed. The wrong guess: `mkdirs` gives implicit parents the requested permission plus `u+wx`; only `create`
copies the existing ancestor's. With that corrected, 98,244 of 98,244 calls against HDFS were linearizable. The
check of repeated call IDs fails against HDFS, as expected, because HDFS executes failed and idempotent calls again.
That run had no blocks. With blocks, 34 rounds failed against HDFS. The three that we read differ in a file length:
in HDFS, a `complete` that returns false already commits the last block. In qjfs and in the model it changes nothing.

Append, fsync, truncate, concat, lease recovery, quotas, ACLs and extended attributes were added last; the other
figures here predate them. With them, 7,497 of 7,497 calls without blocks against HDFS were linearizable. The end of
a block recovery is the only step without a call, so the search may insert it anywhere after `recoverLease`.

## Can it fail?

We ran 30 s of faults against servers with patches from `mutations/`.

| Mutation | First workload | Current workload |
|---|---|---|
| `commit-majority`, under `QUORUM_LOSS` | 2 violations | Not run again |
| `confirm-round` | **Passed**, under freezes and partitions | 8 violations under `ISOLATED_ACTIVE` |
| `step-down` | **Passed**, under freezes and partitions | 1 violation under `ISOLATED_ACTIVE` |

Ordinary clients leave a deposed active after their 1 s timeout, before it steps down. The single calls to random
servers were meant to cover that, but were limited to four per round to bound the search, so they were usually
used up before a takeover ended. Three changes, made together, closed the gap: the limit now counts only changes
that are pending or unknown; one client per group waits 10 s; and a new fault isolates the active from the journal
servers but not from its clients.

## What it found

17 passing runs of 90 to 150 s checked 4.2 million calls across 145 failovers. No run showed a safety violation.
The failures were these:

- **Livelock under slow disks.** Each retry needed a commit of its own. Once commits took longer than the client's
  1 s timeout, no change was ever answered, not even one that had committed minutes earlier. Retries no longer
  need a commit.
- **A flipped bit in `VERSION`** looked like another cluster's directory, and the server refused to start. The file
  now has a checksum, and either the properties or the checksum identify the owner.
- **A difference from HDFS**, once in 356,800 calls of the extended workload: a writer whose file was closed by
  `recoverLease` and then renamed gets `FileNotFoundException`, where HDFS's source has `LeaseExpiredException`.
  Neither changes anything. Matching it would need an ID index of all closed files, so the model now predicts our reply.
- **Port collisions**, a defect of the harness: some machines use 16384-32767 as ephemeral ports, and an outgoing
  connection took the port of a restarting server.

One run returned 14 blocks without locations. The simulator had started 11 s later than the active, which waits
only 9 s for storage nodes; that is the likely cause, but we did not confirm it.

## Throughput

One 8-core client machine with 256 groups, against a cluster on another, one run: 70,000 calls/s without faults,
and 24,000/s with the active frozen every 1.5 s. Over that run's 5.5 million calls and 60 failovers, sending,
recording and checking cost 64 µs of CPU per call. Hadoop's translator and blocking virtual threads were chosen
over a faster driver, so that the stock and fast clients share all request and result code.
