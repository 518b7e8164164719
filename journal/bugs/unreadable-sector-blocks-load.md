# One unreadable sector stopped both namespace servers

- **Found by:** an independent model tester.
- **Symptom:** one sector of ns1's checkpoint returned `EIO`. ns1 retried it forever, and ns2 kept downloading from ns1,
  although three copies were intact. A journal server with such a sector stayed in `disk-error`.
- **Cause:** only a wrong checksum counted as damage, and the loader chose the same source at every attempt.
- **Fix:** an unreadable checkpoint is omitted from listings until it verifies again; it keeps its name, because the error
  may be transient. Loads and copies try another source after a failure, and a load then avoids the local disk. After ten
  failed recoveries, a journal server treats the unreadable sectors of one file as damage (`BadSectorDisk`).
- **Test:** `CheckpointDiskFaultTest.serversLoadAlthoughOneCopyIsUnreadable` and `standbyWithAFullDiskLoadsADownload`,
  `BadDiskScenarioTest`.
- **Cost:** a journal server with unreadable sectors in two files stays in `disk-error`, because the whole disk may be
  offline. It must be replaced.
