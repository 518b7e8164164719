package io.qjfs.namespace;

import io.qjfs.protocol.Caller;

/** A change that a writer makes to its open file. */
abstract class LeasedFileChange extends GuardedChange {
  final LeasedFile leasedFile;

  LeasedFileChange(Caller caller, PathName path, long fileId, byte[] holder) {
    leasedFile = new LeasedFile(caller, path, fileId, holder);
  }

  @Override
  public final ChangeDescription getDescription() {
    return new ChangeDescription(leasedFile.path().toString());
  }
}
