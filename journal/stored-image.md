# A stored image for cold starts

**Problem.** When every server has lost its memory, the aged site took 150 s to start: 80 s to decode a checkpoint, and the rest for 3.3 billion
reported replicas. The target is 45 s until reads name real holders. On a slow link, the same checkpoint load bounds a reboot.

**Roofline.** A checkpoint costs about 700 core-seconds, so no disk makes it fast. An image has 32.5 GB (we had estimated 27), or 17 to 23 s at the
1.4 to 1.9 GB/s of our disk. The replay of 10 million edits adds about 10 s.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What is stored | Only locations, in the checkpoint: its decoding alone misses the target, and it must stay independent of the layout. A file mapping of the live tables: write-back on the request path, and no consistent version. | The chunks of a [peer copy](state-copy.md) in a checkpoint's container. Pinning, encoding, loading and verification already existed. |
| Who stores it | Only the standby that writes the checkpoint: the rebooted server is usually the former active. | Every server, after each new checkpoint. It is never sent to another server. |
| Registrations | Keeping them, as a copy does: the nodes' queues do not reach back to the image. | Every node registers and reports again. This is the known state of a restarted node, so no new safety rule is needed. |
| Replicas that moved since | Logging every incremental report: 2 MB/s, and 70 million entries to replay. Waiting for a holder's report: that is the 150 s. | Logging the remaining holders when a replica of an existing block is deleted. Only a removal can make a location wrong. |
| How a logged holder is stored | As finalized: it could race with that node's full report, and then count as a verified survivor. | As a target, which justifies nothing |
| Moves that no log has | A time limit on the log's age: it would depend on clocks. | A single stored location needs its node's report. A client survives one wrong location of two. |

The last row leaves one case: all of two or more replicas have moved while this server was down. Its reads fail over to a new request, which succeeds
once the reports have arrived.

## Result

`cold-start` at scale 1 on one quiet 32-core machine, one run. Both servers read the same file with direct I/O.

| Phase | Ends after, s | Bound by |
|---|---|---|
| Launcher and processes | 5 | |
| Load of 31.7 GB, twice | 39.4 | The disk: 1.85 GB/s for both servers together |
| Replay of 10.1 million edits | 48 | 1.1 million edits per second |
| 2,000 sampled reads have named real holders | **48.8** (before: 150) | |
| Every node has reported | 93 | CPU |

The target of 45 s is missed by the shared disk: one server alone would read for 17 s instead of 34 (calculated). Storing the image took 39 and 41 s.
An earlier run lost its image to a checkpoint that needed the space, as designed. Moved replicas were tested only in a module test and with two
DataNodes. The image beside a peer copy, on fast and slow links, is built but **not measured**.
