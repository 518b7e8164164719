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

## Not solved

- Each heap bound holds alone, but their sum exceeds the heap: three copies of the open files, four request budgets
  and the dictionaries, all full at once.
- A queued change is counted by the size of its request. Unknown fields retained 44 times that size and the sources of a
  `concat` 57 times, so they are now discarded and kept encoded (`QueuedChangeMemoryTest`). A very deep path still takes
  several times its length.
- The timer of a lease holder outlives its last file by up to one scan of the open files.
