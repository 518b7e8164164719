# A billion inodes in one server

**Problem.** Tree nodes were addressed by 32-bit counts of 16 bytes, which ended at 56 GiB of used nodes. Two billion aged inodes need 72 (calculated).

## References

| Option | Verdict |
|---|---|
| Wider references | A directory's row has one spare bit, and every interior node would grow. |
| 32-byte granules above some memory limit | The default limit of a 128 GiB machine would select them for any namespace, at 8 bytes per leaf. Servers with different limits could not copy each other. |
| **Tiers: each further 32 GiB double the alignment** | Three more instructions per reference. A heap below 32 GiB keeps its bytes, and nothing is configured. |

A reference's leading ones count the tier, so five tiers address 160 GiB. A leaf wastes 8 more bytes on average in the second tier, and 24 in the third. `NodeTiersTest` starts
heaps just below each boundary.

## Other limits at 2 billion inodes, 5.5 billion blocks and 20,000 nodes

By reading, except that the first run below passed 2^31 blocks.

| Quantity | Limit | Result |
|---|---|---|
| Files; directories | 2^32; 2^31 | Enough |
| Block slots; overflow records | 2^34; 2^35 | Enough |
| Bases of inode ID ranges | 2^40 IDs | Ranges then share a slot, which costs only bytes. |
| Index scan; requests for reports | [Parallel](parallel-scan.md); [paced by replicas](report-pacing.md) | Already changed |
| Storage nodes | 16,383 | **Not enough.** The row has no free bit. A code could hold 21,845 nodes with three states instead of two flags, but the branch-free search of a row needs bit fields. It is a stated limit. |

## The first run

Scale 2.5 on 32 cores, with one server: generated in 75 s, loaded in 107 s, 79.9 GiB. It never became ready.
**The next thing that breaks is the division of descriptors.** The storage port had a third of 20,000, and reserves an eighth of that for other users, while all nodes are one user.
So 5,479 of 10,000 nodes could connect. The shipped unit's 262,144 descriptors suffice; for less, `resources.storage-connections` now moves the boundary.

The disk had no room for a second checkpoint. A server would then have begun one in order to purge the journal, and filled the disk. It now first checks that the previous one's size fits.

## The second run

With packed leaves and that key, on a busy host: one core was stolen, and the generation took a third longer than before.

| Phase | Result | Target |
|---|---|---|
| Load | About 175 s | |
| First reports of 8.3 billion replicas | About 285 s, or 29 million per second | |
| Peak resident memory, with 96 MiB of retry outcomes | 78.3 GiB | 80 |
| `steady` for 20 s on 6,000 connections, directly afterwards: median read; read and change p99 | 3.3 ms; 118 and 93 ms, without a wrong answer or failed call | |
| Restart after a kill: taking over the memory; until active | 5.6 s, of which 3.7 for the namespace; about 11 s | 15 |

The run's time limit ended it 18 s after the kill, before the scenario had confirmed its reads. So the restart's figures are from the server's log.
A full retry table would add 1.1 GiB (calculated). The p99 is unexplained: it is 20 times that of scale 1, and this run had no profile.
The load's 175 s against 107 in the first run may be the host's doing, or partly that of the packed leaves.

On three busy cores, 10,000 nodes and 6,000 clients made a single active step down 36 times in 10 minutes (`STEP_DOWN_REQUEST_PATH_STUCK`), and its reports never completed.
