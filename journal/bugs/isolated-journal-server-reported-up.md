# An isolated journal server was reported as up

- **Found by:** an independent model tester, who checked the fix for stalled journal servers.
- **Symptom:** a journal server that was cut off from all other servers stayed `up` at txid 1 of 101, and `admin status
  --wait` succeeded. Stopping another one ended the service.
- **Cause:** a journal server judges itself by the reports of its peers, and takes an unreachable peer for one without a
  writer.
- **Fix:** the cluster report, which also sees the active, warns about a voter without a lease holder, and `--wait` fails.
  A server without a lease holder also counts unreachable peers as written, and reports `recovering` if they could be a majority.
- **Test:** `JournalHealthTest.isolatedVoterFailsTheWait` and `isolatedVoterReportsThatItIsNotReady`.
- **Cost:** the survivor of a lost majority is shown as `recovering` too. Its vote is not affected.
