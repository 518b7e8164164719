# Memory admission

## Problem

Release 0.2.0 had one flag, `hasCapacity`, which seven methods remembered to consult. It counted open files, not
their bytes: 376,000 open files with an extended attribute of 16,000 bytes each ended both servers, and again after
a restart. `setReplication`, `rename`, `truncate`, `concat` and `updatePipeline` never consulted it. The only test
filled the tables with directories, as one user, so it saw none of this.

## Where the cost is computed

| Option | Assessment |
|---|---|
| Each method states its cost | The next method forgets it again. |
| Apply the edit, measure, and roll back | Exact, but a rollback drops the whole batch and waits for earlier commits. A refused user could stall everybody. |
| `EditBuilder` adds the cost of each primitive, and the planner asks once | Chosen. No method mentions memory. The fuzz test requires that no edit adds more to the open files or the index than its cost. |

## The share of one user

| Option | Assessment |
|---|---|
| A fixed fraction | One service user often owns most of a namespace, so it would have to be above 90%, and then protects nobody on a half-full server. |
| Recent growth instead of holdings | It would tell a runaway job from a large user, but a slow job evades it and a failover forgets it. |
| Holdings of at most 16 times the free bytes | Chosen. It is the dynamic threshold of shared switch buffers (Choudhury and Hahne), and needs no setting. |

The free bytes are measured, but the holdings are estimates from the logical fields, so that a removal refunds what
the insertion charged in any layout. An estimate that is four times too low moves the share from 94% to 98.5%, never
to all. The cost of the rule: when a small user fills the server, a larger one is refused first.

A rename or a change of times adds nothing logically, yet can lengthen the encoding: a name of 255 bytes takes 3 with
a template. Treating those as free would be unbounded, and treating them as growth would break job commits exactly
when creates begin to fail. They have the factor 64.

The sums by owner are derived state, kept wherever the digest is, so no format changed.

An open file with one block measured 524 bytes of heap under ZGC (500,000 files). It is charged 1,039, which assumes a
holder and a lease timer of its own. The table gets a quarter of the heap, since a checkpoint and a replay can each
retain as much again. Moving open files off the heap was not tried: it replaces the structure behind `addBlock`.

## What else the inventory found

| Path | Worst case | Found by | Now |
|---|---|---|---|
| Replay reads 64 MiB ahead and compacts it | `OutOfMemoryError` of both servers after a restart, with a heap of 256 MiB | `ClientLimitsTest` | At most 1/32 of the heap |
| Replay copies each moved or deleted file to the heap | 512 KiB per edit | Reading | Files above 384 bytes stay in their tree. |
| A version keeps each file that it closes, however often it is reopened | 1 MiB per two edits | Reading | A closed revision drops its fields. |
| `setReplication` queues an event per block | 320 KB per edit | Reading | Slices and batches end by bytes. |
| `concat` loads all sources | 5 GB | Reading | 16 MiB |
| An empty repeated message has 2 bytes and becomes an object | Gigabytes per request | Reading | The objects are estimated first. |
| The inode tables keep freed memory, which the block index cannot use | Twice the limit | Reading | It counts beyond an eighth of the limit. |

The first form of the last rule refused everybody. A replay keeps the old and the new nodes of a large version at
once, so `ClientLimitsTest` restarted into a server with more freed memory than the active had ever had, where even a
user with one file could not create another. Users below 1/64 of the limit are now exempt.

## The sum of the heap bounds

Each module chose its own fraction of the heap or a constant. The fractions alone came to more than 140%. Other bounds were per
event loop or ignored the heap: each loop could hold one frame of the maximum size, and 40 MiB of parsed objects.

| Option | Assessment |
|---|---|
| One pool from which all structures borrow | A shared counter on every call, and a full table of open files would stop block reports. |
| One fraction per structure | An idle server is 1% of the default heap but a fifth of the smallest, and a request must fit in either. |
| Each share is given at 256 MiB and at the default, and is linear | Chosen (`HeapShare`). The sum is linear too, so it fits at every size. |

With three copies of the open files, 6 GiB allowed 510,000 of them, and 250,000 once recoveries were charged. That was too few. Timers
and recoveries exist only once, so the share is now twice the charge, the large fields are charged 1.5 times, and the default
maximum is 9 GiB, for a million. The default memory limit falls by only 1 GiB, because it no longer deducts the open files twice. The event
loops of a port now share one budget for large frames, under a lock that small frames never take.

`FullHeapTest` fills the open files, the dictionaries and the four request budgets of a 256 MiB heap, and then writes a checkpoint.

## Replies

The locations of 10,000 blocks with 512 replicas are about 1 GB (calculated), and any user may set that replication. The buffer had no limit.

| Option | Assessment |
|---|---|
| Divide a share among the event loops | With 21 loops, the locations of an ordinary file of 10,000 blocks would not fit. |
| Encode off the heap | It still needs a bound, and the status writer stores into the array. |
| One budget beyond 1 MiB, returned by the loop's next task (`ReplyBuffer`) | Chosen. An abandoned reply needs no release call. |

## Deep nesting

Renames can nest directories without limit. A path of 76 MB ended both servers when it was listed, so traversals were made to fail at
16,000 characters. One user could then make `fsck /` fail.

| Option | Assessment |
|---|---|
| Refuse the rename | It needs each subtree's height, for which the row has no room. An upper bound would only grow, and refuse valid renames. |
| Skip the subtree, and say so | `listCorruptFileBlocks` can only list paths, and operators delete them. |
| Replace the middle of the path by a directory number, and ascend through the parent links | Chosen. If that directory has left the deep subtree between two slices, the subtree is scanned again. |

Permission walks still fail there. Whoever can nest the directories can also make such a walk fail with `chmod`.

## Not solved

- The factors between counted and used bytes are estimates from the code, except for open files. Deferred replicas are counted
  at 32 bytes, and can take four times that if all have unusual stamps and await recovery.
- Each storage node may report 6 KiB of storages, which for thousands of nodes exceeds the share of a heap below 2 GiB.
- A change to an open file updates the summary of every ancestor, so its time grows with the depth to which renames have moved it.
- A resumed `fsck` does not check the permissions of the omitted middle of a deep path again.
- A queued change is counted by the size of its request. Unknown fields retained 44 times that size and the sources of a
  `concat` 57 times, so they are now discarded and kept encoded (`QueuedChangeMemoryTest`). A very deep path still takes
  several times its length.
- The timer of a lease holder outlives its last file by up to one scan of the open files.

## Heaps below 256 MiB

The shares first came with a minimum of 256 MiB, which refused servers that release 0.3.0 ran with `-Xmx128m`. Below 256 MiB the fixed share now stays, and
the others shrink in proportion. With 128 MiB, servers loaded 20 million inodes and shrank a retry table of a million outcomes.
Our guess that 96 MiB would suffice was wrong: in its one trial, on an overloaded machine, a server ran out of heap during its start.
