# Status was green, or silent, during restrictions of service

- **Found by:** an independent model tester, on release 0.2.0.
- **Symptom:** a 50 s outage of the journal majority was listed as a takeover of 229 ms. Safe mode and silent storage nodes
  gave no warning. Nothing said that clients were blocked, or that the next loss would block them. Digests "agreed" on a
  single server. A frozen server's page stayed green for 10 s, the new active's page could say that no server was active,
  and each refresh cleared a text selection.
- **Cause:** a restarted journal server reports the time since its start as the holder's silence, and the takeover used the
  shortest silence. The report did not read safe mode or stale nodes. It waited 3 s for a frozen server and then showed the
  others' old answers. The page had one long timeout, and replaced all its nodes.
- **Fix:** `HolderContacts` remembers each server's last real contact, and the takeover uses the majority's. The report has
  the missing warnings, and asks the reachable servers again after a slow round. The page first requests `/health` with a
  short timeout, and updates only changed nodes. Each server keeps its takeovers in `takeovers.json`, so they return
  after its restart (`TakeoverHistoryTest`).
- **Test:** `StatusReportTest`. The repeated round and the page's changes have no automatic test beyond `MonitoringTest`.
- **Cost:** one more request per refresh, and a second round of requests while a server is frozen.
