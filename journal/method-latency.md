# Latency of each method, at commit 527a5b3

On 8 cores, qjfs serves changes from 2,000 clients at about twice the rate of tuned Apache HDFS 3.5, and its
active uses about half the CPU time per call. **For a single client, its reads and most shell commands are slower.**

| Where HDFS is faster | Cause |
|---|---|
| One client's reads, typically by 0.2 to 0.4 ms | Each read waits for a confirm round to the journal servers. HDFS has none. Below 16 cores, threads sleep between calls, and waking them dominates. |
| A change without effect, such as `truncate` below, about 5 times | qjfs journals its outcome, so that a delayed duplicate cannot apply. |
| `listCorruptFileBlocks`, and the rate of listing pages | Not isolated. On 8 cores qjfs has two client threads. |

## Method

```sh
options="--empty-files --storage-nodes 3 --scale 0.001 --load 0.05 --json"
bin/qjfs bench methods $options
bin/qjfs bench methods $options --cluster testing/peer/hdfs-cluster --cluster-option=--heap=3g
```

- One virtual machine with 8 AMD EPYC cores and 32 GiB, on a shared host, ran everything, with qjfs at commit 527a5b3.
- Each cell is **qjfs / HDFS**, the medians of three alternating runs; HDFS's CPU time is from two.
  All runs (`journal/method-runs.csv`) had no wrong answer, failed call or failover.
- **Latency varies widely between runs**: `getFileInfo` took 0.83, 1.1 and 0.35 ms on qjfs and 0.38, 0.39 and 0.47 ms
  on HDFS; `create` took 2.0, 2.9 and 0.90 ms against 1.8, 3.2 and 2.5 ms.
- *Small* directories have 10 entries. The *huge* one has 100,000, plus those of the calls.
- Latency is the median of 300 calls by one thread, through Hadoop's RPC client. Rates and the active's CPU time are
  from 20,000 calls by 2,000 clients of the fast driver. `listCorruptFileBlocks` and the summary of the parent get a
  twentieth of the calls. The caller is the superuser.
- **Rates near 90,000/s are the limit of the driver and machine**, not of a method: `msync`, which does nothing, is no
  faster on either system. Compare the CPU time there.
- `setSafeMode` only queries, `truncate` keeps the length, and `reportBadBlocks` names no block. `concat` and commands that
  move data are not timed, because simulated nodes store none. Neither is `saveNamespace`.

## Methods

| Method | ms, small | ms, huge | 1,000 calls/s, small | 1,000 calls/s, huge | CPU µs, small | CPU µs, huge |
|---|---|---|---|---|---|---|
| `msync` | 1.1 / 0.49 | 0.98 / 0.63 | 84 / 88 | 94 / 77 | 21 / 34 | 23 / 38 |
| `getServerDefaults` | 0.85 / 0.45 | 0.92 / 0.63 | 76 / 93 | 84 / 68 | 22 / 34 | 23 / 41 |
| `getFsStats` | 0.92 / 0.45 | 1.1 / 0.52 | 84 / 78 | 77 / 82 | 23 / 36 | 27 / 39 |
| `getFsReplicatedBlockStats` | 0.98 / 0.47 | 0.91 / 0.45 | 82 / 87 | 78 / 82 | 28 / 36 | 28 / 40 |
| `getFsECBlockGroupStats` | 0.84 / 0.47 | 0.87 / 0.45 | 87 / 99 | 93 / 74 | 24 / 36 | 23 / 40 |
| `getDatanodeReport` | 0.71 / 0.47 | 1.1 / 0.55 | 80 / 93 | 82 / 87 | 26 / 42 | 29 / 45 |
| `getDatanodeStorageReport` | 0.66 / 0.5 | 0.89 / 0.52 | 77 / 92 | 77 / 84 | 28 / 43 | 27 / 56 |
| `getSlowDatanodeReport` | 0.61 / 0.51 | 0.89 / 0.52 | 94 / 95 | 88 / 78 | 22 / 38 | 23 / 42 |
| `getHAServiceState` | 0.56 / 0.48 | 0.93 / 0.51 | 84 / 93 | 95 / 78 | 25 / 34 | 23 / 38 |
| `setSafeMode` | 0.56 / 0.49 | 0.72 / 0.5 | 92 / 98 | 95 / 94 | 23 / 35 | 21 / 36 |
| `getDataEncryptionKey` | 0.64 / 0.47 | 0.81 / 0.47 | 89 / 91 | 97 / 87 | 23 / 36 | 22 / 37 |
| `getStoragePolicies` | 0.77 / 0.47 | 1 / 0.57 | 89 / 97 | 94 / 82 | 23 / 36 | 22 / 45 |
| `getErasureCodingPolicies` | 0.65 / 0.38 | 0.88 / 0.54 | 93 / 110 | 95 / 78 | 22 / 36 | 22 / 42 |
| `getErasureCodingCodecs` | 0.52 / 0.42 | 0.75 / 0.48 | 90 / 109 | 90 / 77 | 23 / 34 | 22 / 42 |
| `getSnapshottableDirListing` | 0.52 / 0.46 | 0.62 / 0.51 | 89 / 95 | 87 / 80 | 22 / 34 | 23 / 42 |
| `listEncryptionZones` | 0.64 / 0.37 | 0.76 / 0.48 | 86 / 104 | 89 / 80 | 24 / 38 | 22 / 41 |
| `getDelegationToken` | 0.61 / 0.38 | 0.78 / 0.52 | 89 / 41 | 95 / 34 | 24 / 58 | 22 / 66 |
| `reportBadBlocks` | 0.64 / 0.36 | 0.74 / 0.59 | 85 / 83 | 98 / 73 | 24 / 40 | 21 / 42 |
| `mkdirs` | 1.9 / 2.5 | 2.2 / 2.8 | 76 / 44 | 71 / 31 | 33 / 57 | 36 / 74 |
| `setQuota` | 1.4 / 2.4 | 2.5 / 2.5 | 71 / 45 | 72 / 43 | 35 / 57 | 34 / 58 |
| `getQuotaUsage` | 0.64 / 0.43 | 1.1 / 0.51 | 83 / 79 | 82 / 87 | 25 / 44 | 26 / 48 |
| `getContentSummary` | 0.67 / 0.45 | 0.92 / 0.46 | 81 / 84 | 82 / 87 | 25 / 46 | 26 / 46 |
| `rename2` | 1.8 / 2.6 | 2.4 / 3 | 72 / 41 | 65 / 24 | 36 / 72 | 40 / 104 |
| `delete` (directory) | 1.6 / 2.6 | 2.5 / 2.9 | 74 / 42 | 67 / 37 | 38 / 62 | 38 / 70 |
| `create` | 2 / 2.5 | 2.3 / 3.3 | 67 / 35 | 71 / 24 | 39 / 72 | 38 / 129 |
| `complete` | 2.5 / 2.3 | 2.4 / 2.8 | 69 / 44 | 73 / 42 | 38 / 60 | 39 / 66 |
| `append` | 2.9 / 2.6 | 2.4 / 2.8 | 68 / 41 | 69 / 39 | 38 / 66 | 42 / 64 |
| `fsync` | 2.4 / 2.5 | 2.6 / 2.8 | 73 / 45 | 73 / 40 | 32 / 54 | 34 / 63 |
| `renewLease` | 0.81 / 0.47 | 1.1 / 0.51 | 92 / 89 | 85 / 93 | 21 / 38 | 26 / 41 |
| `isFileClosed` | 0.67 / 0.45 | 1 / 0.5 | 85 / 87 | 76 / 75 | 24 / 40 | 27 / 48 |
| `recoverLease` | 2 / 2.4 | 3.1 / 2.7 | 71 / 37 | 75 / 28 | 32 / 68 | 36 / 86 |
| `truncate` | 1.9 / 0.39 | 2.8 / 0.47 | 76 / 49 | 71 / 32 | 32 / 46 | 34 / 70 |
| `setPermission` | 2.1 / 2.3 | 2.4 / 2.9 | 77 / 46 | 74 / 44 | 32 / 56 | 35 / 58 |
| `setOwner` | 2.2 / 2 | 2.2 / 3.2 | 81 / 44 | 71 / 36 | 31 / 62 | 36 / 92 |
| `setTimes` | 2.5 / 2.1 | 2.1 / 2.8 | 70 / 44 | 78 / 41 | 34 / 59 | 32 / 62 |
| `setReplication` | 2.3 / 1.8 | 1.9 / 2.8 | 81 / 45 | 72 / 41 | 31 / 60 | 37 / 60 |
| `getFileInfo` | 0.83 / 0.39 | 1 / 0.71 | 85 / 65 | 75 / 67 | 25 / 44 | 27 / 50 |
| `getLocatedFileInfo` | 0.79 / 0.46 | 0.66 / 0.54 | 73 / 74 | 74 / 68 | 25 / 44 | 27 / 52 |
| `getBlockLocations` | 0.64 / 0.45 | 0.68 / 0.39 | 90 / 78 | 83 / 83 | 23 / 42 | 25 / 46 |
| `getListing` (file) | 0.67 / 0.49 | 0.71 / 0.52 | 78 / 77 | 79 / 83 | 24 / 48 | 25 / 46 |
| `getListing` (page) | 0.83 / 0.51 | 1.8 / 1.7 | 80 / 89 | 7.6 / 8.2 | 26 / 48 | 296 / 750 |
| `getContentSummary` (parent) | 0.8 / 0.54 | 0.84 / 22 | 67 / 62 | 38 / 0.27 | 30 / 45 | 40 / 26,370 |
| `listCorruptFileBlocks` | 0.65 / 0.62 | 0.69 / 0.53 | 41 / 63 | 38 / 53 | 60 / 50 | 60 / 75 |
| `getFileLinkInfo` | 0.73 / 0.54 | 0.66 / 0.6 | 81 / 69 | 79 / 70 | 25 / 45 | 28 / 70 |
| `getStoragePolicy` | 0.71 / 0.42 | 0.58 / 0.67 | 82 / 72 | 75 / 69 | 25 / 44 | 28 / 75 |
| `getErasureCodingPolicy` | 0.65 / 0.41 | 0.69 / 0.6 | 82 / 89 | 77 / 78 | 25 / 42 | 27 / 63 |
| `getEZForPath` | 0.74 / 0.36 | 0.74 / 0.53 | 84 / 83 | 82 / 78 | 26 / 40 | 25 / 51 |
| `getEnclosingRoot` | 0.91 / 0.5 | 0.54 / 0.43 | 84 / 89 | 83 / 80 | 25 / 42 | 25 / 48 |
| `getPreferredBlockSize` | 0.79 / 0.45 | 0.82 / 0.59 | 82 / 78 | 85 / 82 | 25 / 43 | 24 / 48 |
| `checkAccess` | 0.92 / 0.45 | 0.82 / 0.78 | 85 / 92 | 88 / 80 | 25 / 40 | 23 / 48 |
| `setXAttr` | 1.8 / 2.6 | 2.4 / 3.1 | 70 / 42 | 68 / 35 | 36 / 63 | 38 / 115 |
| `getXAttrs` | 0.64 / 0.62 | 0.73 / 0.45 | 79 / 89 | 81 / 75 | 26 / 42 | 25 / 71 |
| `listXAttrs` | 0.64 / 0.56 | 0.65 / 0.53 | 71 / 80 | 80 / 86 | 28 / 44 | 25 / 63 |
| `removeXAttr` | 2.5 / 2.4 | 1.8 / 2.7 | 76 / 40 | 70 / 38 | 33 / 63 | 36 / 70 |
| `modifyAclEntries` | 2.3 / 2.6 | 2 / 2.6 | 68 / 39 | 65 / 41 | 41 / 64 | 41 / 66 |
| `getAclStatus` | 0.7 / 0.54 | 0.81 / 0.46 | 82 / 63 | 73 / 72 | 25 / 46 | 26 / 50 |
| `removeAclEntries` | 2.8 / 2.3 | 1.7 / 2.5 | 69 / 40 | 58 / 43 | 38 / 66 | 45 / 65 |
| `setAcl` | 3.1 / 2.2 | 1.8 / 2.5 | 64 / 38 | 55 / 36 | 48 / 68 | 50 / 72 |
| `removeDefaultAcl` | 2.1 / 1.9 | 1.9 / 3.1 | 77 / 42 | 63 / 39 | 32 / 62 | 38 / 66 |
| `removeAcl` | 2.4 / 1.9 | 2.3 / 2.8 | 74 / 45 | 64 / 42 | 35 / 56 | 38 / 60 |
| `rename` | 1.9 / 2.2 | 2.4 / 2.8 | 75 / 37 | 71 / 24 | 34 / 68 | 37 / 96 |
| `delete` | 1.7 / 2.2 | 1.7 / 2.8 | 78 / 41 | 72 / 36 | 30 / 60 | 34 / 71 |
| `create` (overwrite flag) | 1.5 / 2.7 | 2 / 3.2 | 71 / 35 | 68 / 25 | 38 / 74 | 38 / 94 |
| `addBlock` | 2.3 / 2.3 | 1.8 / 3 | 58 / 29 | 57 / 28 | 39 / 81 | 44 / 124 |
| `getAdditionalDatanode` | 1 / 0.67 | 0.73 / 0.72 | 52 / 25 | 56 / 23 | 32 / 106 | 32 / 140 |
| `updateBlockForPipeline` | 2.1 / 2.1 | 1.9 / 3 | 67 / 48 | 65 / 42 | 34 / 57 | 32 / 69 |
| `updatePipeline` | 2 / 1.9 | 2.2 / 2.8 | 62 / 35 | 69 / 27 | 35 / 76 | 34 / 90 |
| `abandonBlock` | 2 / 1.9 | 2.2 / 2.7 | 70 / 43 | 74 / 46 | 36 / 60 | 39 / 56 |
| `delete` (open file) | 1.6 / 2 | 2.3 / 2.5 | 65 / 41 | 66 / 36 | 44 / 62 | 38 / 72 |

## `hdfs dfs` commands

`FsShell` runs inside the driver, so the start of a JVM is not included. Each figure is the median of 100 commands, or
of 3 on a whole directory.

| Command | ms, small | ms, huge |
|---|---|---|
| `-mkdir PATH` | 5.6 / 4.3 | 6.2 / 4.4 |
| `-rmdir PATH` | 5.6 / 4 | 5.8 / 4.5 |
| `-touchz PATH` | 9.8 / 7.6 | 11 / 8.4 |
| `-test -e PATH` | 1.7 / 1 | 2 / 1.2 |
| `-stat PATH` | 1.4 / 0.98 | 1.9 / 1.2 |
| `-ls PATH` | 1.3 / 0.84 | 1.9 / 1.2 |
| `-cat PATH` | 2.6 / 1.6 | 3 / 1.8 |
| `-chmod 640 PATH` | 4.1 / 3.4 | 4.7 / 3.7 |
| `-chown analyst1 PATH` | 4.4 / 3.3 | 4.8 / 3.7 |
| `-setrep 2 PATH` | 4.6 / 3.4 | 5 / 3.8 |
| `-setfacl -m user:guest:r-- PATH` | 4.9 / 3.4 | 5.1 / 3.9 |
| `-getfacl PATH` | 2.9 / 1.8 | 3.3 / 2.1 |
| `-setfattr -n user.sample PATH` | 4.4 / 3.3 | 4.7 / 3.7 |
| `-getfattr -d PATH` | 2.7 / 1.7 | 3.4 / 1.9 |
| `-cp PATH COPY` | 18 / 13 | 20 / 14 |
| `-rm -skipTrash PATH` | 4.3 / 3.3 | 5.1 / 3.8 |
| `-mv COPY PATH` | 6.6 / 4.6 | 7.1 / 5.3 |
| `-rm -r -skipTrash PATH` | 4.3 / 3.2 | 4.9 / 3.6 |
| `-df DIR` | 2.2 / 1.5 | 7.3 / 4.7 |
| `-count -q DIR` | 2.1 / 1.4 | 4.3 / 26 |
| `-du -s DIR` | 1.8 / 1.1 | 3 / 26 |
| `-ls DIR` | 1.9 / 1.4 | 1,689 / 1,446 |
| `-find DIR -name absent` | 2.3 / 1.8 | 1,288 / 1,336 |
