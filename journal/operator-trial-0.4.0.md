# An operator's trial of 0.4.0, and attempts to get a wrong answer from a restart

A model that wrote none of the features followed the manual on one local cluster: three journal servers, two namespace servers and four Apache
DataNodes on four shared cores, with a lease of 5 s. Throughout, `qjfs fault-test --writers 2` recorded and checked the clients, with snapshots.

**Result:** 110,618 linearizable calls, 26,000 checked reads of files and 1,107 comparisons of snapshots through 20 failovers. No call failed and no
promise was broken. This is one run of 7 minutes at a few hundred inodes; it says nothing about speed.

## Features

| Tried | Result |
|---|---|
| `admin journal add`, from three to five, with a kill of the active during the first | Finished in 6 s. Repeating it is harmless. Before the reload it names the missing step, but only after 15 s. |
| Two of five journal servers killed, then `remove` of a live one | Service continued. The command refused after 15 s, and named the majority that it lacked. |
| `remove` back to three, with a kill of the active | Finished. Status named the removed servers until they left the file. |
| SIGHUP with a misspelled key | Changed nothing; the log and status gave the line. |
| New `user-groups` through `dfsadmin` | Applied on both servers, and held after a failover. |
| A read, then a kill of the active within a few seconds | The new access time survived. |
| `admin top`, `/jmx` on both roles, a malformed query | As documented |
| `inventory` | 354 rows. When the active was killed as it started, it refused, because no standby was left. |
| The status page after four kills | Listed each with its time, cause and both durations, on a server that had restarted twice. The durations were not compared with the clients'. |
| `cluster start --nameservices 2` | Both stored files on the same DataNodes, and one failed over alone. `qjfs dfs` reaches only the nameservice of its `--dir`, so `viewfs://` needs Hadoop's own `hdfs`; that was not tried. |

## Restarts

In each case both namespace servers were killed at random moments, and the prepared one had to serve alone.

| Preparation | It loaded |
|---|---|
| None; or an older checkpoint and image beside the current marker | The retained memory |
| Three more kills within 4 s of each start (twice) | The stored image |
| The two servers' markers exchanged | The image: it refused the other's memory. |
| A reboot after `admin store-image`; the other server's image; a copy of an old data directory | The image, and the journal from there |
| A flipped bit in each file of the image | The checkpoint, after it had deleted the image |
| The two data directories exchanged | Nothing: "belongs to another server" |
| An empty directory | A journal server's checkpoint |
| A reboot, while a DataNode lost half of its replicas | The image. No read failed. |

## One wrong answer

On a second cluster, both servers were killed, and one byte of a name was changed in the first one's retained memory. Started alone, it
became active and **listed the wrong name**. Half a second later the recomputed digest differed, and it rebuilt itself from a checkpoint. The window
grows with the namespace. Verifying before a takeover would close it, at the price of that time in an outage; this is open. A restore beside
retained memory or an old image was not tried.

## Erasure coding

`fault-test --snapshots --ec-policy XOR-2-1-1024k` ran for three minutes on four DataNodes, through three kills of the active, 33 killed writers, and
the loss of two DataNodes with their disks, one after the other. All 4,205 completed reads had the right bytes, and `fsck` was healthy at the end.

**The run failed:** 5 s after the first DataNode's death, one reader stopped with a `NullPointerException` in Hadoop's `DFSStripedInputStream`. The client closes its
stream when a stripe has too few blocks, and then retries on it. Whether that read overlapped a delete, which the check permits to fail, or a group
really lacked a second block, is open. Two snapshots were deleted in the 0.4 s before it.
