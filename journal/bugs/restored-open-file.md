# A rollback lost the synced bytes of an open file

A backup has an open file's first synced length and its pipeline. If the file was closed later and all replicas moved, the recovery after
a restore asked only nodes without a replica, and closed the file at the journaled length. The rollback repair then truncated the moved
replica as a lost append. With Apache DataNodes, every such file closed with 1,000 of 5,000 synced bytes.

| Change, for a block without a new stamp since the rollback | Result |
|---|---|
| A longer replica with the block's stamp joins the recovery | 8 of 40 files still lost their bytes: they were recovered before the holder had started. |
| No close without a replica, unless forced or a replica was rewritten | No loss. A block that was deleted or never written needs `force-recovery`. |
| The longer replica yields to one in the pipeline, unless the block has its initial stamp | The first change had admitted a replica that missed a recovery. It has the same stamp and other bytes. |
| A reader gets no location unless a target has reported a replica | Found by the model: without a journaled length, the file was read as empty before its recovery. |

Before these changes, 130 of 300 seeds of `RestoredOpenFileModelTest` failed. It varies the replication, restore or forced claim, appends
with and without a new stamp, absent nodes and failovers.

If all replicas have moved, one that missed a recovery cannot be told from them, and the longest wins. Only releases up to 0.2.0 left such
replicas, and a node deletes its own once it has reported it for the closed file.
