# A starting server missed a busy peer, and loaded a checkpoint

**Found by** `SecondKillTest`, which timed out in two consecutive CI runs on a host that took a third of the CPU time.

**Cause.** A starting server gave each peer 2 s for its status, and logged a failure only at the debug level. In both runs it began to load its own
checkpoint instead, in the second 2.4 s after its start. At full size, that load and the block reports take minutes. We did not establish whether the peer, the slow
link of the test or the new process was late.

**Fix.** The timeout is 10 s, and a failure is logged. Once the active has answered, standbys get only 2 s more, so one silent server delays nothing further.
A server with retained memory keeps the 2 s, because it needs no peer.

**Cost.** A server whose peers are all silent starts its cold load 8 s later.

**Tests.** `SourceFinderTest`.

**A wrong guess** was that the test depended on the machine's speed. The product did.
