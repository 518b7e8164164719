# Tables that outlive the process

**Problem.** With the [peer copy](state-copy.md), a killed server of the aged site was warm after 26 to 31 s, and the copy raised the clients' read
p99 to 30 ms. It moved 36 GB that the machine had held a second earlier. The target is 8 s, and [the limit](where-the-time-goes.md) about 3.

## The design

A kill can interrupt any instruction. But a lock-free reader already copes with a writer that stalls for ever at any instruction, and the copy's
source is such a reader. So a restart is a copy whose bytes are already in place: the same pinned version, undo logs and node
registrations, and the same code that derives free lists, counts and checksums from the rows.

| Question | Rejected | Chosen |
|---|---|---|
| Keeping the memory | A second full process: twice the memory. `fork` snapshots: random writes would copy most huge pages. `process_vm_readv` from the watchdog's holders: 4 to 10 s per 16 GiB. | A shared mapping |
| Which file | `/dev/shm`: half of the memory by default, 64 MB in a container, and SIGBUS when full. System V segments, and any named file: they leak when a server is removed. | A memfd. A keeper with a timeout holds it, under systemd too, so there is one mechanism. |
| Derived state | Keeping it crash-consistent: every counter, free list and checksum would need an undo record on the hot paths. | One pass rebuilds it, and thereby verifies the index. This pass is what the design costs. |
| Directory rows | The snapshots' `PinnedRows`: its index is sparse, so each point would cost the sequencer up to one page fault per changed directory. | An append-only log |
| Reports since the point | Keeping the rows of newer blocks: the replay adds those blocks again. Dropping them: their targets would stay unreported, and be removed after 10 minutes. | A log of incremental reports. It stands for the queues that nodes keep for a copy's receiver. |
| The first point after a restart | Only after the store's digest is recomputed: a second restart within about a minute would be a slow one. | At once, but at most three [unverified](deferred-passes.md#a-checksum-before-the-first-answer) restarts in a row |

An unverified server may be the source of a copy, as after a copy: the receiver recomputes the digest itself, and the alternative is a load of minutes.

## Huge pages

`shmem_enabled` is `never` by default. Filling with small pages and collapsing afterwards took 9 to 13 s per 16 GiB. Touching one small page per huge
page and collapsing *before* the first write costs no more than zeroing. 2 GiB on four threads of an overloaded machine, two runs:

| Memory | Wall, s | CPU, s | Mapping it again, s | Freeing it, s |
|---|---|---|---|---|
| Private huge pages | 4.7; 1.7 | 5.2; 1.2 | | |
| Shared small pages | 3.3; 3.1 | 3.3; 3.3 | 0.24 | 1.0 |
| Collapsed 2 MiB at a time | 11.7; 11.9 | 3.8; 4.7 | 0.1 to 0.3 | 0.03 |
| **16 MiB at a time** | 2.4; 2.1 | 1.9; 0.8 | 0.04 to 0.11 | 0.06 to 0.09 |
| 64 MiB at a time | 2.7; 1.8 | 2.3; 1.5 | 0.015 | 0.015 |

Each call drains the page lists of every CPU, which explains the third row. After a load at scale 0.05, 1.72 GB of about 1.8 were in huge pages.

## Failures and wrong guesses

- The keeper ran `sleep 1 3<&-`. dash applies that redirection in the parent, so the descriptor was missing whenever a server looked for it.
- The first point after a restart has no locations, because no node has called yet. It claimed to have most of them. A point now counts the
  live nodes that it omits, and is renewed after 1 s if they are many.
- **Wrong guess:** the passes took 10 core-seconds at scale 0.05 because they ran in profiled code while the warm-up occupied the compilers.
  Blocking compilation changed nothing, and the log showed them compiled within 0.6 s. A profile showed a second pass over every page that held one
  record of an invalidated node, and a write to every free slot.
- On a host that took 8 of 32 cores, the store's pass needed 32 s, with 8.5 cores in the kernel. Its scratch tables were read before they were
  written, so each page took a second fault that interrupts every CPU. They are now faulted in first. The next run had 4.1 s and 0.5 cores, but on a
  quiet host, so this change's own gain is not known.

## Results

`failover-kill` on one 32-core machine that ran everything, one run each. The two commits differ in more than this design: the later one also has a
shorter warm-up, a class data archive and the new placement.

| Scale, commit | Stolen cores | Warm, s | Copy or takeover of the tables, s | Slowest call of the return, ms |
|---|---|---|---|---|
| 1, 538103e (copy) | 0.1 | 36.5 | 30.2 | 1,978 |
| 1, c64aa5b (first version) | 4.4 on average | 41 | 11.0 | 10,577 |
| 1, 8799561 | 8; the load had collapsed before the fault | 63 | 33 | Calls were unanswered at the end. |
| 1, 0d316c7 (64 threads) | 0.1 | 14.3 | 4.8 | 2,991 |
| **1, 88fdd6a** (12 threads; a faster host) | 0 | **11.9** | 6.7 | **186** |
| 0.25, a012283 (copy) | 2.4 | 24.9 | 12 | 1,300 |
| 0.25, f8dd992 | 4.7 | 15.2 | 3.4 | 769 |

Where the time of 0d316c7 goes, against a limit of about 3 s. Cores are user, kernel, and threads that wait for a CPU.

| Phase | s | Latency p50/p99/max, ms | Restarting server | Active | Idle cores |
|---|---|---|---|---|---|
| Takeover: half, 90% and the last of 6,495 clients served after 225, 349 and 477 ms | 0.6 | 22/133/223 | | 9.3/2.7/9.6 | 5.6 |
| Start command and process | 3.3 | 2.3/10/36 | 3.8/1/1.7 | 4.5/3.4/1.6 | 9 |
| Tables: retry table 2.2 s, index 3.9 s and store 4.1 s in parallel; undo log 0.4 s; reports 0.3 s | 5.8 | 66/1,245/2,991 | 14/0.5/5 | 5.2/2.4/12 | 2.4 |
| Replay; every node is known after 9.1 s, all at once | 2.5 | 24/159/648 | 7.8/1.3/13 | 5.5/3/11 | 4.8 |
| Rest of the warm-up | 2.9 | 7.2/45/337 | 5.6/1.3/4.7 | 4.8/3.2/5.2 | 5.9 |

- **The warm-up is the limit:** it ends 11.8 s after the process has started, and the tables are ready after 6.
- **The machine is busy, and there is no tail.** The passes ran on 64 low-priority threads, and the active's threads queued behind them. Each pass
  now has a sixth of the cores; the figures above precede that.
- Of a client's stall at the takeover, the backlog on the successor is the largest part: 50 of 66 ms for the median client, and 162 of 195 for the last.
- Without a fault, that run had a read p99 of 11.3 ms and 126 µs per operation, which the runs below did not repeat.

With 12 threads (88fdd6a), the takeover's slowest call was 152 ms. The warm-up ended 7.2 s after the process had started, so the block index is now the limit.

| Phase | s | Latency p50/p99/max, ms | Restarting server | Active | Idle cores |
|---|---|---|---|---|---|
| Start command and process | 3.3 | 2.7/13/38 | 3.7/0.9/2 | 4.1/2.9/2 | 7.9 |
| Tables: retry table 1.3 s, store 2.7 s and index 6.3 s in parallel; undo log and reports 0.4 s | 7.3 | 3.5/17/55 | 10/0.5/2.2 | 4.1/3/3.3 | 5.8 |
| Replay | 1.4 | 6.1/43/186 | 8.3/1.5/7.7 | 4.5/3.1/5.5 | 5.7 |

Restart points cost the tail. `steady` at scale 1, one run each on the same machine:

| `resources.retain-memory` | Read p99; p99.9, ms | Change p99; p99.9, ms | µs per operation |
|---|---|---|---|
| `false` | 4.7; 7.5 | 6.5; 11.2 | 113 |
| `true` | 4.6; 15 | 6.1; 15.5 | 109 |

The sequencer listed 50,000 open files and 4,000 nodes for each point. The thread that writes the point now does, under a reader's slot. The next run had
a read p99.9 of 7.1 ms and a slowest read of 14; the two lists were moved together.

## More threads do not reach 8 s

**Wrong guess:** that the return had idle cores to spend. Three changes were measured together: the adoption starts 0.9 s sooner, beside the TLS setup;
`cluster start-node` has a class data archive (1.22 to 0.97 s); and several scratch clusters warm up at once.
Four kills in one run at scale 1, on a quiet host:

| Threads: index, store, warm-up | Index; store; warm-up, s | Warm, s | Slowest call of the return, ms | Idle cores; threads waiting for a CPU |
|---|---|---|---|---|
| 12, 6, 3 | 5.6; 5.8; 9.7 | 12.3 | 905 | 2.9; 30 |
| 12, 6, 1 | 5.6; 5.5; 13.3 | 16.2 | 1,005 | 2.7; 33 |
| 16, 8, 3 | 5.7; 6.5; 12.5 | 15.2 | 2,983 | 1.7; 39 |
| 9, 4, 2 | 7.4; 5.8; 12.3 | 15.1 | 1,663 | 2.4; 36 |

- In the last three rows, the active had restarted 20 s earlier and was recomputing its digest on 7 cores. That verification now has a quarter of the threads.
- The load leaves 12 of the 32 virtual cores idle, and the return uses about 130 core-seconds: 40 to 60 for the index, 16 to 30 for the store, 25 to 30 for the
  compilers, and the rest for the start, the warm-up's calls and the replay. **On this shared machine that is at least 11 s, whatever the threads.** Only
  the clients' latency changed, so the thread counts are back at 6, 6 and 1.
- The index's profile is flat, at about 30 ns per row: hashing, counting and mispredicted branches.

So the return must do less. The first design [was built later](deferred-passes.md):

| Design | Leaves the critical path | Obstacle |
|---|---|---|
| Run both passes after the server is ready. A page is adopted before its first change, and new nodes and records come from above the old top. | 56 to 90 core-seconds, and all growth with the size | Hooks in every row lock; reports and scans must wait for the counts. The warm-up then remains: about 7 s. |
| A warm spare JVM | About 55 core-seconds | The started process would not be the one that serves, so signals, output and the process ID need a proxy. The passes remain: about 6.5 s. |

## Under systemd

With the shipped unit and systemd as the first process of private namespaces, the server took over its memory after a SIGKILL and after
`systemctl restart`. After a stop, the keeper ended within 3 s of the data directory's deletion.

## Memory that an idle server did not free

A released snapshot's nodes were freed 256 at a time, with each publication. Restart points keep a snapshot pinned at all times, so after the deletion of 1.2
million directories an idle cluster still counted their memory 90 s later. The sequencer's tick now frees up to 8,192 nodes as well.
