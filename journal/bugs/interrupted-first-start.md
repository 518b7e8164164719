# A disk from an interrupted first start was refused

- **Found by:** the simulation.
- **Symptom:** a journal server that returned with such a disk stayed refused until an operator emptied it.
- **Cause:** the first writer had stored its nonce only on that disk. While the disk was absent, the next writer drew another.
- **Fix:** a client's first message says whether a majority has its ID. A server with another ID of the same origin and no edit then
  continues as with an empty disk.
- **Rejected on paper:** yielding to any client with another ID. Two such clients could make a majority lose its data.
- **Tests:** `IdentityScenarioTest.diskOfAnInterruptedFirstStartRejoins`. The simulation no longer empties such disks.
- **Cost:** journal protocol version 4.
- **Limit:** if no majority has the second ID either, the disk stays refused.
