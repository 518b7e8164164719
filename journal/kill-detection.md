# Closing a killed server's sockets at once

## Problem

Linux frees a dying process's memory before it closes its sockets: 100-150 ms per GiB on small pages and
6-8 ms per GiB on huge pages. The tables are on huge pages, but at full size that is still 0.2 s, and the
heap and buffers are not. Meanwhile a kill looks like a freeze to everybody.

## Options

| Option | Why not |
|---|---|
| Wait for the lease timeout | 400 ms, and stock clients wait for their own 1 s timeout |
| A watcher process that tells the journal servers | Client sockets would still be open |
| A watcher that holds a duplicate of every socket and shuts them down | A system call and a descriptor per connection |
| Tables in shared memory | Huge pages are off for shared memory by default, and page tables are still torn down |
| A second process that shares the address space (chosen) | |

The kernel frees an address space when its last user exits. `clone(CLONE_VM)` creates such a user without
any native code of ours: its entry point is the C library's `fgetc_unlocked`, reading a pipe that only the
server can write to. The pipe closes together with the sockets. A robust mutex or `PR_SET_PDEATHSIG` would
fire when the creating *thread* dies, possibly before the server's last thread has let go of the memory.

## Measurement

A JVM with 3 GiB on small pages, on a loaded 8-core virtual machine, alternating, from SIGKILL until the
peer sees the close: 504, 504, 443 ms without the holder; 0.7, 6.4, 0.6 ms with it.

At scale 0.01 with 10,000 connections it gained little (detection 182-192 against 132-172 ms), because
closing the sockets themselves then dominated; see [reconnection](reconnection.md).

## Closing in parallel

One thread needs about 120 ms to reset 10,000 sockets, and a call on the last of them waits that long.

| Option | Why not |
|---|---|
| A private descriptor table for each event loop thread | Files that other threads open later, such as jars and logs, would be invisible to it |
| Holders with duplicates of the sockets | A system call per connection, and a close must reach the duplicate |
| Several holders that share the descriptor table (chosen) | |

A shared table keeps the pipe open, so the holders wait on a `pidfd` instead, which fires after the server's
last thread has exited. They need several calls now, still without native code of ours: `makecontext` chains
`poll`, `shutdown` of the listeners and journal connections, `close_range` and `_exit`. Nothing is paid per
connection. If the holders are killed too, as by the OOM killer, the sockets close serially as before.

`experiments/close-time` measured the holders alone. An idle cluster with servers of 2.2 GiB had six cores, and a client with 10,000
connections the other two. Settings alternated on each of three virtual machines. Times are ms after the signal.

| Holders | First connection | Last connection |
|---|---|---|
| None | 144, 149, 202, 157 | 275, 288, 423, 326 |
| One, as a quarter of the cores gave | 1 to 3 | 126, 125, 166, 178, 165 |
| One for each core (chosen, at most eight) | 2 | 33, 59, 50, 56, 49 |

On one busy machine with eight cores, at load 0.1, a kill stalled calls for 255, 220 and 167 ms with eight holders, and for 198, 306 and
366 with two.

The first holder blocked every signal on its parent thread, `SIGSEGV` included. That was harmless only
because the thread never ran compiled code, whose safepoint polls raise it.
