# The audit before release 0.2.0

A model that had written none of the code checked the [promises](../docs/manual/promises.md) on separate machines. It
fixed what it found ([findings](audit.md#the-second-audit)) and repeated the audit. This page gives the last pass, on the code of
commit 7548b80, which precedes release 0.2.0: **321,475,260 checked calls and 1,227 failovers, with no violation and no failed call.**
Of the failovers, 757 followed a freeze, 390 a kill and 42 another fault; 38 were planned.

## Setup

Ten clusters ran for 15 to 16 minutes on 74 virtual machines, each server on its own. Six had three journal
servers and two namespace servers; four had five and three. Journal servers had 1 or 2 cores and namespace
servers 4. The network was tunneled, and the machines can differ in speed by a factor of two.
Two clusters used the defaults; eight used 2 or 4 MiB segments and a checkpoint every 200,000 or 500,000 edits.

Each cluster had 16 simulated storage nodes and one 4-core machine with 1,024 clients:

```sh
qjfs fault-test --client-config DIR --config qjfs.yaml --user qjfs --storage-sim HOST:8030 \
  --groups 256 --seconds 960 --json --dir RESULTS
```

The servers were [installed](../docs/manual/install.md) from the package, with three differences. A restart loop replaced systemd,
the certificates were copied without `ssh`, and four clusters began with a small generated namespace.
The scripts that injected the faults and made the checks marked \* are not in the repository.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1 durability, P3 fresh reads | Every history is linearizable, including the final reads. | Held, with 93,976,782 acknowledged changes |
| P2 fencing | The same, while calls keep reaching deposed actives. No epoch has two actives in the logs.\* | Held for 1,273 epochs; 775 actives were fenced |
| P2, storage nodes | While the replication of 8,000 files changes at random between 1 and 4, the simulator still stores each block.\* | Held through 40,918 observed deletions |
| P4 exactly once | Answered changes are sent again and get their original result, and `addBlock` its original targets. | Held for 8,951,769. Another 19,542 had expired, all in clusters that exceeded the retry table's limit. |
| `StandbyException` means no effect | The history is linearizable without those attempts. | Held |
| P5 no quorum, no writes or reads | Another machine polls every server. No call is served within an outage of a journal majority.\* | Held in 33 outages, 132 s in all |
| P6 same namespace | Incremental and recomputed digests are equal. No log reports a mismatch.\* | Held |
| A standby has all block locations | Every complete block that is read has a location. | Held |
| An active that no client reaches hands over | Its log shows the handover.\* | Held in 4 partitions; service resumed within 4 s |
| Service resumes by itself | Every server becomes ready with no command but a start. No process exits by itself or logs an internal error.\* | Held. The longest call took 21 s, and the longest restart 58 s. |

The checks can fail. In a control cluster at commit aac27ec, the journal servers skipped their syncs. After a power
loss, `qjfs fault-test` reported 1,940 violations in 3.1 million calls. Shifting the outages by 5 s makes the P5 check
fail for 31 of the 33.

Also at aac27ec, a [rolling upgrade](../docs/manual/runbook.md#upgrade) from 0.1.0 passed the same checks: none of 7.4 million calls
failed, and the longest took 876 ms.

## Faults

Counts are summed over the clusters. A minority is `f` journal servers.

| Fault | Count |
|---|---|
| Power loss that drops unsynced writes and clears tmpfs marks: one namespace server; minority; majority; all servers | 4; 2; 4; 6 |
| Of those, during the recovery from the previous one | 6 |
| Machine destroyed and replaced: namespace server; journal server | 1; 1 |
| Disk of a minority or of the active: empty; old; flipped bits | 14; 20; 12 |
| Active frozen for 0.6 to 1.4 s; for 40 s; majority frozen | 645; 4; 10 |
| Active frozen, and during the takeover a standby frozen; a minority killed | 39; 31 |
| Active killed: alone; with a frozen or killed minority; within 40 ms, also a majority or a standby | 299; 39; 12 |
| All servers killed; SIGTERM of the active | 4; 10 |
| Standbys frozen for 2 to 17 s, then the active frozen or killed | 32 |
| Partitions: both ways; one way | 12; 6 |
| Of those, between the active and its clients alone; between standbys and storage nodes | 4; 4 |
| Packet loss of 5% with duplication and reordering; of 30% | 2; 2 |
| Disks of a minority or a majority limited to 20 operations/s | 4 |
| Full disks: minority; all servers | 5; 5 |
| Series of four clock jumps between -400 and +4,000 days, on all servers | 12 |

## The main job on separate machines

Three clusters at commit aac27ec each held 400 million inodes, 1.1 billion blocks and 4,000 storage nodes. Each
had two namespace servers with 8 cores, 32 GiB and `-Xmx2g`, three journal servers with 2 cores, and two simulators
and a driver with 4 cores. The load was 10,650 operations/s, 15% of the site's: on the tunneled network, the median
read already took 7 to 13 ms.

```sh
qjfs bench steady --scale 1 --load 0.15 --seconds 420 --driver-threads 3 --client-config DIR \
  --simulator HOST1:8030 --simulator HOST2:8030        # 75 s for the freeze
```

| One run in each cluster | Kill | 40 s freeze |
|---|---|---|
| Takeover with detection, ms | 17, 29, 16 | 429, 428, 444 |
| Slowest call around the takeover, ms | 179, 166, 293 | 2,002, 1,154, 1,617 |
| `stallMs`, which includes the former active's return | 418, 202, 709 | The same |
| `providerStallMs` | 268, 144, 704 | 977, 490, 548 |
| Former active warm again, s | 307, 319, 342 | Not measured |

No answer was wrong, no call failed, there was no other failover, and `qjfs admin verify` passed. The first starts
took 356, 306 and 289 s, most of it for block reports.

## Not covered

- The systemd units, Kerberos, Apache DataNodes, backup and restore, and changed host names.
- The [calls and properties](../docs/testing/fault-tests.md#checks) that the history model omits, the retry table's limits on clients,
  and the age of each expired outcome.
- Storage nodes that delay a deletion, which only the [simulation](../docs/testing/simulation.md) and `ReplicaSafetyTest` stress.
- Torn sectors and lost directory changes: this power loss drops only whole unsynced blocks.
