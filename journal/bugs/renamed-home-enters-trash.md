# A renamed home directory made the server delete protected files

- **Found by:** an independent model tester.
- **Symptom:** a user moved a directory with another user's protected file to `/tmp/home/.Trash/200101000000`, and renamed
  `/tmp/home` to `/user/NAME`. The server deleted the file within 20 s.
- **Cause:** only a destination at or below a trash directory counted as a removal.
- **Fix:** a rename to `/user`, or of a directory with a `.Trash` to `/user/NAME`, needs the permission to delete the moved
  subtree. Checking only its trash directories would need an unbounded listing for `/user`. A rename of one home directory to
  another needs no check.
- **Test:** `UserIsolationTest.renameThatCreatesATrashDirectoryNeedsPermissionToDelete`.
- **Cost:** such a rename is also denied if the protected entry is outside `.Trash`.
