# Comparing snapshots and erasure coding with HDFS

A model that wrote neither feature added them to the differential test, and first ran HDFS 3.5.0 against a second HDFS.
Of 10 snapshot seeds, 8 agreed and 2 crashed both NameNodes' listings. Of 10 erasure coding seeds, 9 agreed; the other showed a race in the
client after a failed write, so such a file is now deleted.

## What it found in qjfs

All before the features were merged, and all fixed or documented.

| Finding | Why the authors' tests had missed it |
|---|---|
| A truncation within a snapshot's block never finished: the server refused the DataNode's result, which names the source block. | It had not yet run on an Apache DataNode. |
| Listings of `.snapshot` gave no child counts. | The model had the same omission. |
| Seven exception classes, or the order of two checks | |

## Where HDFS is no oracle

Agreement between two HDFS clusters does not show these, because both are wrong alike. Each cost a run.

| HDFS | The test |
|---|---|
| Lost a block of a snapshot for good, after a file was renamed into the directory and then truncated (one seed of ten) | Nothing; such a seed fails, and its history shows why. |
| Lists a snapshot's file with the live file's blocks, and throws `ArrayIndexOutOfBoundsException` after a truncation | Lists snapshots without locations; reads and `getBlockLocations` are compared. |
| A `create` changes its directory's time in existing snapshots. | Sets no times of directories in snapshot seeds. |
| Reports `M` for a change after both snapshots, and `R ./a -> ./a` for two different inodes | Counts a modification only if the inode differs, and drops such renames. |
| Its cached usage drifts with renames out of snapshots and with striped files: an empty root used 2.8 MB. | A snapshot seed has renames or quotas. The root gets no quota. |
| Answers `isFileClosed` and `getQuotaUsage` of a snapshot's path from the live inode | Does not ask. |

`qjfs fault-test --snapshots` covers the gaps without an oracle: a snapshot must equal its directory at its creation, for ever.

## More seeds

Of the erasure coding seeds 100 to 114, with 300 operations each, 8 agreed. The other 7 differed in four ways. All are [documented](../docs/manual/erasure-coding.md#differences-from-hdfs),
but the test does not know them, so those seeds fail. No further snapshot seeds have run.

| Seeds | Difference | Cause |
|---|---|---|
| 105 to 107, 111 | The policy in a directory's summary | HDFS stops at an inode with any extended attribute. |
| 108 | `-verifyClusterSetup` for `replication` | HDFS treats it as a group of one data and two parity blocks. |
| 110 | HDFS refuses a `concat` on a space quota. | It takes the target's number of internal blocks for a higher replication. |
| 112 | qjfs refuses an `append` on a space quota. | It reserves the rest of the last block, as HDFS does only for a replicated file. The new group would be refused anyway. |

## Wrong guesses

- The first version stopped at the first difference, so one quirk hid all others for a five-minute run. Differences of reads are now collected.
- Snapshots were at first part of every fault test's workload. That would have ended the coverage of compacted replay, which a snapshot turns off.
- On a machine with 39% steal, a seed took over a minute, and an abandoned lease expired in the middle of it. The test now renews all leases.
