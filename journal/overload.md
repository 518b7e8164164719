# Overload

## Problem

A confirm round's reads ran in one task, however many and however expensive. Clients that timed out resent them, and the server
executed both attempts. Fairness counted reply bytes, not time.

All runs: the aged site with 1 to 8 million inodes, `--load 0.1 --storage-nodes 200 --driver-threads 3 --active-cores 2`, on one
virtual machine with 8 cores. The active then has one client loop. **The host's speed varied by a factor of two between runs**,
and each figure is from one run unless several are given.

## Steps

The clients' timeout was 1 s in the first row and 400 ms afterwards. The first row's build also had an unrelated defect that failed
some writes.

| Build | `overload`: light p99, ms | `flood` of listings: others' p99, ms | `flood` of summaries: others' p99, ms |
|---|---|---|---|
| Before | 696; unpipelined 7,340 | 9,634 | 12,321 |
| Turns in fair order | 16 | 30,278 | 128,975 |
| Admission, cancellation of forwarded calls, [first summary shortcut](subtree-permissions.md#group-readable-trees) | 8; 13 | 1,180; 9,044 | 7; 2,540 |
| Short calls first; bounded charges | 10 | 2,015 | 11 |
| The same without any forwarding (an experiment) | | 38 | 10 |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How to shed | Calls stay in their sockets, and those of closed connections are dropped. | `RetriableException`: only the Java client retries it, ten times by default, and the error costs almost as much as a short read. |
| Order of users | Least used time, with a credit of 0.8 ms | Round robin with priority for new queues, as in fq_codel: a light user with more than one call per round counts as old. |
| A call's unknown cost | It runs as a short call, and yields before any large work. | One queue: with 2,000 users of long calls, a share is 0.5 ms per second, which ordinary users exceed. |
| Order within a user | Each retry counts as 0.5 s of age. | Arrival order, in which the first call's client is always about to time out |

## Wrong guesses

- **The scheduler alone made `flood` much worse.** Clients that time out twice look as if they were cut from the active, so the standby
  forwarded them. The active never learned that they had left, and polled the full channel with a timer per call. The standby now
  cancels such calls, an overloaded active refuses calls that it has seen directly, and the standby then starts few new clients.
- **Measured time includes preemption.** A charge of 3 ms among 2,000 users means a wait of 6 s (calculated). One charge now delays a user
  by at most one round.
- **Equal credit let every new heavy user precede a light one.** An account's position is now the end of its next quantum, not the start.
- **Short turns gave the sockets priority.** With thousands of reconnections per poll, calls got 0.4 ms in between. They now get half of the
  time. That barely helped the case below: 1,665 and 1,977 operations/s in a closed loop.
- **The fair order is wrong for a takeover**, where the longest wait counts. For 0.5 s, the oldest call is first. Six handovers each
  had medians of 306 ms with this and 364 ms without, which is within the spread. The first form left waiting calls in one common
  account afterwards; `overload-kill` then took 9.8 s to recover.

## Last runs

The host was by then 2.5 times slower: the fourth build above served 13,000 instead of 33,000 flooding operations per second.
Fractions above 1 mean that the closed loop underestimated the saturation rate, so less than four times the true rate was offered.
No run had a false failover, a wrong answer or a failed call.

| Scenario | Served fraction | Light or other users' p99, ms | Recovery, ms |
|---|---|---|---|
| `overload` | 1.23; 1.69; 1.59 | 18; 14; 16 | 40; 15; 26 |
| `overload-unpipelined`, 1,000 connections | 1.34; 1.19 | 161; 21 | 128; 103 |
| `overload-kill`, with stalls of 0.9 and 1.0 s in the first second | 0.96; **0.17** | 251; 2,572 | 157; 1,315 |
| `flood` of calls | | 33; 94; 39 | |
| `flood` of listings | | 1,327; 293; 246 | |
| `flood` of summaries | | 37; 108; 175 | |

## Not solved

- **A kill under overload can still collapse.** The bad run had 4.8 million retries. Its cause was not isolated.
- **More busy connections than a loop can answer within one timeout.** With 10,000 connections on a loop that served 14,000 operations/s,
  a round takes 0.7 s, so every client reconnects continually. The server then served 6,400/s, and light users' p99 was 5.9 s; recovery took 9.4 s.
  Limiting accepts would protect the connected clients, but lock out new ones; it was not built.
- **A user's long calls share equally with a flood of them.** Beside 2,000 flooding users, some large listings of the site took 2 to 6 s.
- **`--mix changes`** served 0.67 to 1.23 of the saturation rate in three runs, with a light p99 of 152 to 171 ms. Light calls spent 1 to 8 ms
  in each of four hand-offs, with four busy threads on two cores. The tail is probably `complete` waiting for reports; that was not isolated.
- **Walks that no shortcut avoids.** With the shortcut disabled, 40 clients got 22 summaries per second, and the others' p99 was 86 ms.
- One file's locations cannot be paged, so one call can encode 10,000 blocks in a turn.
