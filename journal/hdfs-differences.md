# Finding differences from HDFS

## Problem

The client methods were written from a reading of the NameNode's source. Their unit tests, written from the same reading,
passed at once, and so did 3 million fuzzed requests (150 seeds). Neither can show that the reading was right.

## Method

`DifferentialTest` calls `ClientProtocol` directly, so the client validates nothing, and writes real bytes to one DataNode
on each side. It draws paths from the current tree, so that most operations reach an existing inode, and prints how often
each operation had each outcome. A seed has 500 operations and took 12 to 15 s on a busy 8-core VM.

## Findings

Ten seeds found the first three rows. In the next run, 18 of 120 seeds failed. The last row appeared after those were fixed.

| HDFS behavior that we had missed | Action |
|---|---|
| An empty extended attribute value reads back as no value | Matched |
| A default mask without other default entries is dropped | Matched |
| `rename` of the root into a directory throws `NullPointerException` | Documented; qjfs returns false |
| `listXAttrs` returns values too | Matched |
| `addBlock` that exceeds a space quota still commits the previous block | Matched. Before, the file's length omitted a block that was already written. |
| `getQuotaUsage` applies sticky bits, and `getContentSummary` does not | Matched |
| An overwrite under an exceeded name quota fails, after deleting the old file | Matched the error; qjfs keeps the file |
| Listing `.snapshot` under a missing directory throws | Documented |

The shell test found one that the differential test could not, because the latter waits for each block recovery.
`hdfs dfs -truncate -w` waits for the new length, not for the file to close. qjfs reported the new length at once, so the
command returned early and `-cat` printed the old bytes. A block under truncation now records the bytes still to be removed,
and the status includes them.

## Limits

Successful `concat` and `removeXAttr` calls are rare, about one in a thousand operations. The test has one DataNode and
the default lease limits, so it reaches neither pipeline recovery nor lease expiry.
