# Permission checks over a whole subtree

## Problem

HDFS requires full access to every non-empty directory of a recursively deleted or trashed subtree, and read access to every
directory of a content summary or quota query. It walks the subtree for that. Here no request may hold up the others: at an
estimated 100 ns per entry, a walk over 10 million inodes would stop a thread for a second.

## Avoiding the walk

| Option | Result |
|---|---|
| Check only the top directory | Lets a user delete files that HDFS protects. Rejected. |
| Additive owner checksum in each directory's summary | Decides in constant time that the caller owns every directory with mode 0700 or more. Chosen. |
| Count of the directories that are not world-readable, in the same word | Exact, but the row is full, and the checksum that authorizes deletes would shrink to 36 bits. Not built. |
| The count in a second table | 4 bytes per directory, and its own undo log. Not built. |
| One flag in the row: "some descendant is not world-readable" | No memory, versioned with the row, recomputed by a load. It stays set after the last such descendant has gone, which only costs a listing of that directory. Chosen. |

## An exact walk without a lock

What neither shortcut decides is walked on the event loops, about 4,096 entries at a time. Each slice sees a newer version.

| Option | Result |
|---|---|
| Pin one version | Exact for a summary, but retains memory, and a delete must be valid in the *latest* version. |
| Restart when any permission changes | Never ends on a busy cluster. |
| Log the changes that can revoke access; check only those again | Chosen. |

`AccessChangeLog` is a ring buffer of 65,536 entries that the sequencer fills while it plans: new and moved directories,
permission changes, and insertions into an empty or sticky directory. Each slice first reads the entries since its
predecessor. For a delete, the sequencer runs the last slice, which normally has nothing else to do. A denial is examined
again there too. If the log has wrapped, or edits were replayed in between, the walk starts again.

Unfinished walks are kept by caller and root, so they survive the client's RPC timeout. At most 32 advance at a time.

One run on 8 cores, with the stock client and its 1 s timeout, on 2 million directories that needed the full walk, while one
client added directories to the subtree and five read: summaries took 4.1, 3.3 and 3.0 s, a denial in the last directory
3.5 s and the delete 2.1 s. The slowest other call took 26 ms, against 19 ms without a walk.

**Remaining limit.** The sequencer examines about 4,000 directories at most. If more arrive between preparation and planning,
as when a large foreign tree is renamed into the subtree, the delete fails without effect. That error cannot be a
`RetriableException`, because the retry table would repeat it.

## What failed

- The first walk kept its position in the change object, and its unit test passed. The pipeline, however, parses a waiting
  call again for each attempt, so the walk would have restarted forever.
- The second accepted its result if the number of directories was unchanged. It missed a concurrent `chmod`, and also a new
  file in an empty directory that the caller cannot write, which changes no permission at all. `SubtreeAccessTest` has twelve
  such calls.
- A content summary used to check 1,000 entries and then answer, which disclosed totals that HDFS refuses.
- `listCorruptFileBlocks` scanned up to 100,000 inodes in one piece. The `methods` scenario sent 1,000 such calls for 60,000
  inodes, and the cluster went through three takeovers. It now runs in the same slices, with a path as its cookie.

## Changes that never let a check end

Each rename of a directory queued a new listing of its subtree, and each `chmod` of a sticky directory, or foreign insertion
into it, a new listing of its entries. One such call per slice kept a check running forever.

| Cause | Change |
|---|---|
| Renames within the subtree | The check remembers the moved directories that it has listed. It forgets one, and its ancestors, when it discards work for a directory outside the subtree. |
| `chmod` or ACL change of a directory that is already sticky | Only the directory is checked. |
| Insertion into a sticky directory | The log has the name, and only that child is checked. |
| Changes that do need a new listing, such as clearing and setting the sticky bit between any two slices | The call fails without effect after 16 times the subtree's entries plus 131,072. |

One user gets 4 of the 32 walks. A walk stays in the table during its slice; otherwise each event loop could admit one more.

`SubtreeAccessModelTest` compares checks that run in tiny slices between random changes with uninterrupted ones.

## Group-readable trees

Half of the aged site's projects have mode 750, and each directory has another owner, so neither shortcut applied.

| Option | Result |
|---|---|
| Cache finished checks, and keep them current from the log | The first call stays slow, and the log wraps within a minute. Not built. |
| A set of access classes in each summary | Unbounded, and not additive. Not built. |
| Leave the flag clear for a child with its parent's mode, group and extension | No memory. Access to the top directory as a non-owner then proves access below it. Chosen. |

That took 40 clients from 8 to 139 department summaries per second, not to thousands: below an ACL, the site's groups differ too. A row
with an extension stores no ID, so it has room for a second flag, "the groups differ", under which only a named entry proves access.
The rate was then 22,600 (`flood`; 8 million inodes in the first run and 4 million in the others; the active on 2 cores).

Changing a restricted directory that has entries sets its flag, so `chmod -R` used to leave a tree to the walk until a checkpoint was loaded.
A change of access now recomputes the flags of the directory and its ancestors from their subdirectories, for as long as one is cleared. It reads
at most 2,048 entries, so a larger directory and its ancestors keep their flags, and a summary lists those directories. Clearing flags after a
successful walk was not built: a walk proves one user's access, and runs outside the sequencer.

Forty long summaries used to fill the table of walks, and a delete of 500 directories waited for them. A walk now counts only the
walks of subtrees up to 8 times its own size.
