package io.qjfs.namespace.file;

import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;

/** A change that a writer makes to its open file. */
abstract class LeasedFileChange extends GuardedChange {
  final LeasedFile leasedFile;

  LeasedFileChange(LeasedFile leasedFile) {
    this.leasedFile = leasedFile;
  }

  @Override
  public final ChangeDescription getDescription() {
    return new ChangeDescription(leasedFile.formatPath());
  }
}
