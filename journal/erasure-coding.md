# Erasure coding in the namespace

## Problem

HDFS sites keep cold data erasure-coded, and the import refused such images. A striped file needs a policy, blocks that hold several
times the block size, and another formula for its space. The first byte of a file's entry has no free flag, and a site without the feature
must not pay for it. [Block groups](block-groups.md) covers the index and the storage nodes.

## Where a file's policy is stored

| Option | Assessment |
|---|---|
| In the extension, like an ACL | Not built. Two more bytes per file, and the store would have to parse the extension for lengths and space. |
| A policy ID in the attributes, as in HDFS | Not built. Loading a checkpoint chunk, replay and the block index would need the policy table, which is a record in some other chunk. |
| **The layout itself, as 16 bits in the replication field** | Chosen. Attributes are in a dictionary, so it costs nothing per file. Edits, checkpoints, the digest, memory images, block events and snapshots carry it unchanged. |

The price is that a cell size must be a power of two, and a schema has no options. The table of IDs and states is one record, which only
`hdfs ec`, an explicit policy name and the status of a file with a user-defined policy read.

A directory's policy is in its extension. Path resolution already loads every directory that has one, so inheritance is one flag test per
loaded directory, and a prepared `create` is invalidated as for a quota.

## Group IDs

The first version had HDFS's negative IDs in the store: a second counter in the digest, the checkpoint header and the memory image, and a mapping
in the block list encoding so that deltas stayed short. It touched 12 classes, and was removed before its first test. With ordinary IDs that
become negative only in messages, the block list encoding needed one change: the implied length of a block is that of a group. The ID floors of a restore
and the snapshots' retention needed none. An imported group keeps its HDFS ID, because group numbers are far below HDFS's first block ID, 2^30.

## What reading the client changed

- **An open group is hidden from readers.** The client asks a DataNode for the length of the last block, gets that of the first internal block, and
  takes it for the group's. If it must then decode, it assumes zeros for cells that have data. This comes from the source and was not reproduced.
  No `hflush` exists for striped files, so hiding the group breaks no promise. It also lets a standby answer, and leaves snapshots no partial group.
- **The length of an open group is not journaled.** `updatePipeline` states one, but a recovery may keep fewer bytes, and a journaled length would block it.
- **A client without erasure coding gets no error from HDFS's protocol.** It would write one block to all targets. So `addBlock` requires a full previous
  group, and `complete` always waits for the reports of enough internal blocks.

## Failures

- The first write with block tokens failed: `Writables.writeNumber` encoded no negative number, so every token named block 0. The module test had compared
  the tokens with those of the same encoder. Its first repair, that the nine tokens differ, did not catch the mutation either; fixed bytes do.
- Validating the layout in the attributes' constructor broke `create` with a replication of 32,768 or more, which built its attributes before it checked
  the range. The request fuzzer found it.
- Decommissioning never ended in the first system test, and looked like a bug of groups. It was the rule that a copy on a node with a recent
  deletion does not count, after the balancer had run on five nodes. The test now decommissions first.
- The differential test found two errors in another order than in HDFS, both in `create`.

## Figures

The benchmark's sites at scale 0.01, with 4 million inodes. On the striped one, a third of the jobs use RS-6-3-1024k.

| | Aged | Striped |
|---|---|---|
| Blocks and groups | 11.02 million | 8.67 million, of which 1.50 million are groups |
| Replicas and internal blocks | 33.2 million | 32.4 million |
| Namespace tables | 178.0 MB | 176.5 MB |

`MethodBenchmark` without erasure coding, on three cores of a busy machine: the sum of its 32 stages was 100.5 and 99.8 µs before the namespace's part,
and 100.5 µs with it, in one run. A `create` and a listing allocate 8 bytes more. Both sides have the store's and the index's parts.
