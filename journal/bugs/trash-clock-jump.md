# The trash was emptied early after a forward clock jump

- **Found by:** reading.
- **Symptom:** with an interval of 20 s, a server whose clock was an hour ahead took over and deleted a file 9 s after `-rm`.
- **Cause:** a checkpoint's age was the difference of two wall times.
- **Fix:** each scan journals its wall time in a generic record (`TrashClock`). Wall time that the active's timer ticks do not cover
  is subtracted from all ages, until the ticks have covered a further interval. Earlier releases keep the record and ignore it.
- **Rejected:** timers that restart at each takeover, like those of leases. With a weekly restart, a longer interval would never end.
- **Tests:** in `TrashEmptierTest`, `forwardClockJumpDoesNotShortenRetention`, `correctionOfASlowClockDoesNotShortenRetention` and
  `frequentTakeoversDoNotPreventDeletion`; mutation `trash-ignores-clock-jump`. `BackgroundChangesTest.trashDeletionIsObserved`
  relied on a deletion at the very first scan. It now runs the timers for an interval, with the same assertions.
- **Cost:** one edit per scan. Outages, and the time between the last scan and a takeover, count as jumps and delay a deletion by
  up to two intervals. Nothing is deleted in the first interval after the upgrade. A client's `-expunge` still trusts the client's clock.
