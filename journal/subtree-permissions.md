# Permission checks over a whole subtree

## Problem

HDFS requires full access to every non-empty directory of a recursively deleted or trashed subtree, and read access to every
directory of a content summary. It walks the subtree for that. Here no request may hold up the others: at an estimated
100 ns per entry, a walk over 10 million inodes would stop the sequencer for a second.

## Options

| Option | Result |
|---|---|
| Check only the top directory | Lets a user delete files that HDFS protects. Rejected. |
| Walk on the sequencer | Exact, but unbounded. Kept for up to 8,192 entries. |
| Additive owner checksum in each directory's summary | Decides in constant time that the caller owns every directory with mode 0700 or more. It covers the usual case and prunes every walk. Chosen. |
| Walk on the event loop, in slices of 8,192 entries | For large trees with several owners. Chosen as the fallback. |

The sliced walk is not atomic. The sequencer accepts its result only for the same root inode and directory count. A `chmod`
during the walk, or a rename into the tree that is offset by a removal, can go unnoticed. That is a documented difference.

A content summary checks 1,000 entries and then answers. It can disclose the totals of unreadable directories, but no names.
Refusing instead would break `hdfs dfs -du` on every large shared directory.

## What failed

The first version kept the walk's position in the change object, and its unit test passed. The pipeline, however, parses a
waiting call again for each attempt, so the walk would have restarted forever. Reading the pipeline found it. The position
now lives in a small shared table with a timeout, and the test uses a new change for each slice.
