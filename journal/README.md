# Design journal

Each entry records one decision: the problem, every option with its numbers, and the wrong guesses. Entries keep the class names,
paths and figures of their time. [Bugs](bugs/README.md) have an index of their own. The [docs](../README.md#documentation)
describe the current product, and [experiments/](../experiments/README.md) holds the designs that were built and rejected.

## Journal protocol

- [What we took from production quorum journals](quorum-journal-sources.md)
- [When a restarted journal server may vote](rejoin.md)
- [Cluster identity and journal members](cluster-identity.md)
- [Changing the journal's members](journal-members.md)
- [Reloading the configuration](reloading.md)
- [Rollbacks: forced claims and restores](rollback.md)
- [Speed of the journal](journal-speed.md)
- [Configuration and TLS between servers](configuration-and-tls.md)

## Namespace store and replay

- [Uncommitted changes: overlay, undo log or versions](multi-version-state.md)
- [Memory layout of the namespace](store-layout.md)
- [Memory of an aged namespace](aged-memory.md)
- [Memory after a rollback or an import](raised-ids.md)
- [Where the resident memory goes](resident-memory.md)
- [A billion inodes in one server](billion-inodes.md)
- [Speed of apply, replay and path lookup](store-speed.md), superseded in part by [replay-speed](replay-speed.md)
- [Moving a change's work off the sequencer](change-preparation.md)
- [The retry table](retry-table.md)
- [Two designs of the client methods](merge-namespace.md)
- [Replay and the sequencer](replay-speed.md), superseded in part by [parallel-replay](parallel-replay.md)
- [Parallel replay and the lagging standby](parallel-replay.md), superseded in part by [replay-fallback](replay-fallback.md)
- [When replay compacts](replay-fallback.md)
- [Bounds checks of native memory](bounds-checks.md)
- [When to write, copy and purge](checkpoint-policy.md)
- [Secrets in backups](backup-secrets.md)
- [Checkpoint I/O beside journal syncs](checkpoint-io.md)

## Blocks and storage nodes

- [Block IDs](block-ids.md)
- [Replica placement](placement.md)
- [Claims, addresses and pacing of DataNodes](datanode-commands.md)
- [Block index and full reports](block-index.md), superseded in part by [block-index-overflow](block-index-overflow.md)
- [Irregular and imported blocks in the index](block-index-overflow.md)
- [Report checksums and the cost of reports](report-checksums.md), superseded in part by [sorted-reports](sorted-reports.md)
- [Reports of the aged site](sorted-reports.md), superseded in part by [report-pacing](report-pacing.md)
- [Pacing a report storm, and the lagging standby](report-pacing.md), superseded in part by [report-storm](report-storm.md)
- [What clients wait for in a report storm](report-storm.md)
- [Reports on a saturated machine](yield-starvation.md)
- [The index scan after a large loss](parallel-scan.md)
- [Locks of the low-priority report threads](report-locks.md)
- [Calls that wait for a replica report](replica-waits.md)
- [Deleting replicas safely](replica-deletion.md), superseded in part by [replica-exclusions](replica-exclusions.md)
- [Replicas that reports show but that must not count](replica-exclusions.md)
- [Block recovery](block-recovery.md)
- [Block groups in the index](block-groups.md)
- [Decommissioning, known nodes and fsck](node-administration.md)
- [Balancing under the deletion rule](balancer.md)

## Failover

- [The lease timeout](lease-timeout.md), superseded in part by [machine-heartbeats](machine-heartbeats.md)
- [False failovers](false-failovers.md), superseded in part by [machine-heartbeats](machine-heartbeats.md)
- [Machine heartbeats](machine-heartbeats.md)
- [Service addresses](service-address.md)
- [Closing a killed server's sockets at once](kill-detection.md)
- [Resetting a paused server's connections](pause-detection.md)
- [How clients leave a frozen server](client-failover.md), superseded in part by [pause-detection](pause-detection.md)
- [100,000 connections](connections.md)
- [Moving 10,000 connections after a kill](reconnection.md), superseded in part by [planned-handover](planned-handover.md)
- [The lagging standby at full size](lagging-standby.md)
- [The parts of a takeover's stall, and what cut them](stall-parts.md)
- [TcpSocket against Netty's channel](custom-sockets.md)
- [Moving clients in a planned handover](planned-handover.md)
- [Readiness, and handover to a server that can serve](readiness.md)
- [Forwarding by standbys](forwarding.md), superseded in part by [gray-failures](gray-failures.md)
- [Gray failures at full size](gray-failures.md)
- [Lost machines, zones and storage nodes at full size](site-faults.md)
- [Warming up the standby](standby-warm-up.md)
- [Start-up time and JVM options](jvm-options.md)
- [Verdicts on eight special mechanisms](special-mechanisms.md)

## Starting a server

- [Cold start and rebuild](restart-time.md), superseded in part by [state-copy](state-copy.md)
- [Copying a peer instead of loading a checkpoint](state-copy.md)
- [Tables that outlive the process](retained-memory.md)
- [Passes after readiness](deferred-passes.md)
- [A stored image for cold starts](stored-image.md)
- [Pacing the peer copy](copy-pacing.md)
- [The start of a process, and false failovers on 2 cores](process-start.md)

## Request path and limits

- [The RPC server: cost per call and fairness](rpc-server.md)
- [Thread wake-ups and garbage collection](thread-wake-ups.md), superseded in part by [request-path](request-path.md)
- [Where the slowest calls wait](tail-latency.md), superseded in part by [request-path](request-path.md)
- [CPU placement and bursts](placement-pauses.md), superseded in part by [request-path](request-path.md)
- [Fewer hand-offs on the request path](request-path.md)
- [The promises at ten times the load](ten-times-the-load.md)
- [What a call costs at the site's load](calls-at-site-load.md)
- [Pacing incremental reports](incremental-report-pacing.md)
- [Reads from standbys](standby-reads.md)
- [Scaling out: standbys and nameservices](scaling-out.md)
- [Clients that back off between standbys](forwarded-retries.md)
- [Overload](overload.md)
- [Feedback loops of an overload](overload-feedback.md), superseded in part by [overload-timeouts](overload-timeouts.md)
- [Timeouts in an overload](overload-timeouts.md)
- [Long reads on a worker](long-reads.md)
- [Retries through Apache's Router](router-retries.md)
- [Heavy operations beside client calls](heavy-operations.md)
- [Queues that were bounded by count only](queue-limits.md), superseded in part by [memory-admission](memory-admission.md)
- [Memory admission](memory-admission.md)
- [Cost of the memory accounts](memory-accounting-cost.md)
- [Audit log and metrics](audit-log.md)
- [Load by user, method and job, and `/jmx`](load-by-user.md)
- [The status page against a real client](status-page-trial.md)
- [Access times](access-times.md)
- [The inventory](inventory.md)

## HDFS behavior and security

- [Snapshots](snapshots.md)
- [Erasure coding in the namespace](erasure-coding.md)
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
- [The audit before release 0.2.0](audit-0.2.0.md)
- [Replacements of weakened tests, and reviews of changed ones](test-replacements.md)
- [Design review](design-review.md)
- [Review of the documented caveats](caveat-review.md)
- [Independent checks of the fixes since 0.2.0](independent-checks.md)
- [Independent check of 0.4.0](check-of-0.4.0.md)
- [Running every mutation before release 0.4.0](mutations-0.4.0.md)
- [Comparing snapshots and erasure coding with HDFS](differential-features.md)
- [An operator's trial of 0.4.0, and attempts to get a wrong answer from a restart](operator-trial-0.4.0.md)

## Benchmarks and runs

- [The site as a pure function](site-model.md)
- [The aged site](aged-site.md)
- [The load driver and a fair comparison with HDFS](load-driver.md)
- [Machine and network faults in the benchmark](benchmark-faults.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The phases of a failover, and the benchmark's disk](benchmark-phases.md)
- [The baseline](baseline.md)
- [Figures from the development of 0.4.0](figures-before-0.4.0.md)
- [Latency of each method, beside HDFS](method-latency.md)
- [Earlier figures](earlier-figures.md), superseded in part by [figures-0.2.0](figures-0.2.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The aged site at full size, before tuning](aged-site-baseline.md), superseded in part by [full-size-tuning](full-size-tuning.md)
- [First faults of the aged site on separate machines](separate-machines.md)
- [The main job of release 0.4.0 on separate machines](separate-machines-0.4.0.md)
- [The aged site on 32 cores, after the first tuning](full-size-tuning.md)

## Merging two lines of development

- [Feature level](feature-level.md)
- [Merging the block layer](merge-blocks.md)
- [Two designs in the request path](merge-requests.md)
- [Merging two designs of the server process](merge-server.md)
- [Merging the journal](merge-journal.md)
- [Merging the store](merge-store.md)
