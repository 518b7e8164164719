# An admin command waited an hour for a frozen server

- **Found by:** a model tester, by reading.
- **Cause:** one timeout served for all calls, and it must cover the largest checkpoint on a slow disk.
- **Fix:** while a call is open, `MonitoredCall` requests the server's status every 5 s, and fails if that takes a minute.
- **Test:** `MonitoredCallTest`.
- **Cost:** a command fails during a pause of more than a minute, although the server may still execute it.
