# A resumed server was ready too early

After a freeze of 40 s, a server reported `standby` for up to 0.7 s, then `catching-up`, and was warm 3 s after it had resumed.

The first guess was that its journal lag used a commit txid from before the pause. Twelve simulated pauses with a stalled sequencer
refuted that. The block manager's clock excludes pauses, so every storage node still counted as reachable until its deadline.

A standby is now ready only once each node has called since a pause of more than 2 s, or is late. The rule does not apply to the
active, where it would cause a handover. `ReadinessScenarioTest` failed without it, 55 and 255 ms after the pause. It was not repeated on separate machines.
