# Design journal

Each entry records one decision: the problem, every option with its numbers, and the wrong guesses. Entries keep the class names,
paths and figures of their time. The [docs](../README.md#documentation) describe the current product, and
[experiments/](../experiments/README.md) holds the designs that were built and rejected.

## Journal protocol

- [What we took from production quorum journals](quorum-journal-sources.md)
- [When a restarted journal server may vote](rejoin.md)
- [Cluster identity and journal members](cluster-identity.md)
- [Rollbacks: forced claims and restores](rollback.md)
- [A rollback lost the synced bytes of an open file](bug-restored-open-file.md)
- [Speed of the journal](journal-speed.md)
- [Configuration and TLS between servers](configuration-and-tls.md)

## Namespace store and replay

- [Uncommitted changes: overlay, undo log or versions](multi-version-state.md)
- [Memory layout of the namespace](store-layout.md)
- [Memory of an aged namespace](aged-memory.md)
- [Speed of apply, replay and path lookup](store-speed.md), superseded in part by [replay-speed](replay-speed.md)
- [Moving a change's work off the sequencer](change-preparation.md)
- [The retry table](retry-table.md)
- [Two designs of the client methods](merge-namespace.md)
- [Replay and the sequencer](replay-speed.md), superseded in part by [parallel-replay](parallel-replay.md)
- [Parallel replay and the lagging standby](parallel-replay.md), superseded in part by [replay-fallback](replay-fallback.md)
- [When replay compacts](replay-fallback.md)
- [Bounds checks of native memory](bounds-checks.md)
- [When to write, copy and purge](checkpoint-policy.md)
- [Checkpoint I/O beside journal syncs](checkpoint-io.md)

## Blocks and storage nodes

- [Block IDs](block-ids.md)
- [Merging the block layer](merge-blocks.md)
- [Claims, addresses and pacing of DataNodes](datanode-commands.md)
- [Block index and full reports](block-index.md), superseded in part by [block-index-overflow](block-index-overflow.md)
- [Irregular and imported blocks in the index](block-index-overflow.md)
- [Report checksums and the cost of reports](report-checksums.md), superseded in part by [sorted-reports](sorted-reports.md)
- [Reports of the aged site](sorted-reports.md), superseded in part by [report-pacing](report-pacing.md)
- [Pacing a report storm, and the lagging standby](report-pacing.md)
- [Locks of the low-priority report threads](report-locks.md)
- [Calls that wait for a replica report](replica-waits.md)
- [Deleting replicas safely](replica-deletion.md), superseded in part by [replica-exclusions](replica-exclusions.md)
- [Replicas that reports show but that must not count](replica-exclusions.md)
- [Block recovery](block-recovery.md)
- [Decommissioning, known nodes and fsck](node-administration.md)

## Failover

- [The lease timeout](lease-timeout.md)
- [False failovers](false-failovers.md)
- [Closing a killed server's sockets at once](kill-detection.md)
- [Resetting a paused server's connections](pause-detection.md)
- [How clients leave a frozen server](client-failover.md), superseded in part by [pause-detection](pause-detection.md)
- [Moving 10,000 connections after a kill](reconnection.md), superseded in part by [planned-handover](planned-handover.md)
- [TcpSocket against Netty's channel](custom-sockets.md)
- [Moving clients in a planned handover](planned-handover.md)
- [Readiness, and handover to a server that can serve](readiness.md)
- [Forwarding by standbys](forwarding.md)
- [Warming up the standby](standby-warm-up.md)
- [Start-up time and JVM options](jvm-options.md)
- [Verdicts on eight special mechanisms](special-mechanisms.md)

## Starting a server

- [Cold start and rebuild](restart-time.md), superseded in part by [state-copy](state-copy.md)
- [Copying a peer instead of loading a checkpoint](state-copy.md)
- [The start of a process, and false failovers on 2 cores](process-start.md)

## Request path and limits

- [The RPC server: cost per call and fairness](rpc-server.md)
- [Thread wake-ups and garbage collection](thread-wake-ups.md), superseded in part by [request-path](request-path.md)
- [Where the slowest calls wait](tail-latency.md), superseded in part by [request-path](request-path.md)
- [CPU placement and bursts](placement-pauses.md), superseded in part by [request-path](request-path.md)
- [Fewer hand-offs on the request path](request-path.md)
- [Reads from standbys](standby-reads.md)
- [Overload](overload.md)
- [Heavy operations beside client calls](heavy-operations.md)
- [Queues that were bounded by count only](queue-limits.md), superseded in part by [memory-admission](memory-admission.md)
- [Memory admission](memory-admission.md)
- [Cost of the memory accounts](memory-accounting-cost.md)
- [Audit log and metrics](audit-log.md)

## HDFS behavior and security

- [Finding differences from HDFS](hdfs-differences.md)
- [Importing an HDFS image](hdfs-import.md)
- [Permission checks over a whole subtree](subtree-permissions.md)
- [Delegation tokens across a failover](delegation-tokens.md)
- [Block access tokens and the identity of storage nodes](block-tokens.md)
- [Two findings of the second independent check](outage-groups-and-http.md)

## Tests and reviews

- [Designing the simulation, and what it found](simulation.md)
- [Checking histories of real processes](history-checking.md)
- [The duration of CI](test-time.md)
- [What the audits found](audit.md)
- [Design review](design-review.md)
- [Review of the documented caveats](caveat-review.md)
- [Independent checks of the fixes since 0.2.0](independent-checks.md)

## Benchmarks and runs

- [The site as a pure function](site-model.md)
- [The aged site](aged-site.md)
- [The load driver and a fair comparison with HDFS](load-driver.md)
- [Machine and network faults in the benchmark](benchmark-faults.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The phases of a failover, and the benchmark's disk](benchmark-phases.md)
- [The baseline](baseline.md)
- [Earlier figures](earlier-figures.md), superseded in part by [figures-0.2.0](figures-0.2.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The aged site at full size, before tuning](aged-site-baseline.md), superseded in part by [full-size-tuning](full-size-tuning.md)
- [First faults of the aged site on separate machines](separate-machines.md)
- [The aged site on 32 cores, after the first tuning](full-size-tuning.md)
