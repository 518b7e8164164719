# A catch-up from a journal server with slow reads never ended

- **Found by:** an independent model tester.
- **Symptom:** with segment reads at 30 MB/s, no server became active for 60 s. The source read 1.3 GB for 100 MB of missing edits.
- **Cause:** a fetch is repeated after 200 ms. The first read consumed the remembered offset, so each repetition scanned the segment from
  its start, and repetitions arrived faster than they ended.
- **Fix:** the reader remembers where each read starts and ends, and keeps both offsets. A recovery also waits 10 s for progress, not 2 s.
- **Test:** `LogFilesTest.repeatedReadsDoNotScanTheSegmentAgain`.
- **Cost:** none.
- **Limit:** a disk that needs over 200 ms for a single fetch of 448 KiB still gets repeated requests.
