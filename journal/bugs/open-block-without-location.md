# libhdfs3 read an open block without locations as empty

- **Found by:** an independent model tester.
- **Symptom:** a flushed file whose holders were all dead read as empty, without an error.
- **Cause:** the server relied on clients failing for an open block with a length but no location. The Java and Go clients do;
  libhdfs3 takes the length as 0. The same reply was sent during every lease recovery.
- **Fix:** `getBlockLocations` fails if its range reaches such a block. The check reads the encoded reply, so it covers every reason.
- **Test:** `OpenBlockScenarioTest` and `RecoveryModelTest`, whose reader now follows the source of libhdfs3. The library itself was not run again.
- **Cost:** `getFileBlockLocations` fails for such a file too.
