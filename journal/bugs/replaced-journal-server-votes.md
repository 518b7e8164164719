# Two disks voted as one journal server

- **Found by:** an independent model tester.
- **Symptom:** a journal server was replaced at another address while the old machine kept running, and one namespace server kept the old
  address. The new disk and a second server acknowledged an edit. The old disk and the third server then won a claim without it.
- **Cause:** each machine had an intact disk and mark, and servers compared only member IDs.
- **Fix:** the writer numbers each admission and first stores the number on a majority, so every claim quorum knows of the replacement.
- **Rejected:** a random ID per disk has no order. A log position per admission stops nothing once the old disk has caught up.
- **Tests:** `ReplacedMachineScenarioTest`, and the simulation's fault `SWITCHED_MACHINE`.
- **Cost:** each admission takes two syncs of the state file on every server.
