# The Go client read removed bytes during a truncation

- **Found by:** an independent model tester.
- **Symptom:** it got bytes beyond the new length, up to the end of a checksum chunk, and then an error.
- **Cause:** it takes the size from the file's status, which keeps the old length for `truncate -w`, and returns whole chunks.
- **Fix:** a request for the locations of exactly that old length waits until the truncation has ended. The client then gets the
  remaining bytes and an error, as for any file that shrinks after its open.
- **Test:** `OpenBlockScenarioTest.defersReadOfWholeStatusLengthUntilTruncationEnds`.
- **Cost:** such a request, also from `getFileBlockLocations`, waits about one heartbeat.
