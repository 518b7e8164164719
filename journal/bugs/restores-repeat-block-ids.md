# Open: two restores of one backup can allocate the same block IDs

- **Found by:** a model, by calculation.
- **Symptom:** the two ID ranges overlap with a probability of 1 in 4 million for every 4 million blocks that the first restore wrote.
- **Cause:** both restores start from identical bytes, so only a random number separates them, and a 64-bit block ID leaves it 22 bits.
- **Why no fix was made:** only the DataNodes remember the first restore. Their reports already raise the counters, and waiting for all of
  them would block writes while one is down. A clock would fail whenever it is wrong. More random bits would permit fewer rollbacks.
- **Why no allocation rule suffices:** on new machines, and while the first restore's DataNodes are down, both restores have the same
  inputs except for their clocks and random numbers, and either can repeat.
- **Not attempted:** a repeated ID could be made harmless. The journal would have to record each DataNode's first report of an
  incarnation before that node gets a block, and exclude every replica with a new ID in that report.
- **Test:** `EpochsTest.restoresOfOneBackupGetDistinctIncarnations`, expected to fail.

## Two remedies, examined on paper for 0.4.0

| Option | Why it was not built |
|---|---|
| Derive the 22 bits from the clock's seconds | Restores within 48 days of each other would never overlap. But two machines that resume from one image would overlap far more often than with random bits. |
| Journal each node's first report of an incarnation; refuse a node that has this incarnation's IDs before that | A forced claim can lose that record and keep an earlier block that the node has since received as a copy. The node would be refused with valid replicas, which is likelier than the overlap. |
| The same record, but ignore only those replicas | Correct, as far as we can see. It changes the validity of a replica on every server, including the lock-free path for healthy rows. Placement must wait for the record, and a disk that returns later needs its own. |

## What was built

The third option is wrong too. A disk that an operator moves to a new DataNode brings valid replicas of this incarnation to a node without a
record. Its report equals, in every ID, stamp and length, that of a node of the forgotten restore, and is millions of times likelier. Any rule that
acts on a late report therefore destroys more data than it saves. A random stamp per incarnation would separate the two, but the compact
rows of the block index rely on every new block having the same stamp.

Prevention remains. A report of an unallocated ID already started a higher incarnation, but a block that was allocated before it repeated an ID,
and hid the evidence. The first block of an incarnation now waits until half of the responsive nodes have reported, and until the new incarnation
if they list a later ID. All nodes are not required, so that one that never reports blocks no write. `RepeatedRestoreScenarioTest` gives
both restores the same incarnation.

IDs can still repeat, with the probability above, if no node of that half holds a block that the first restore wrote.
