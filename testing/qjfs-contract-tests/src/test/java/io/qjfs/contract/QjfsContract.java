package io.qjfs.contract;

import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.contract.AbstractBondedFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;

/** Declares the capabilities of HDFS for the default file system of a client configuration. */
final class QjfsContract extends AbstractBondedFSContract implements ContractOptions {
  private static final List<String> ENABLED_OPTIONS =
      List.of(
          TEST_ROOT_TESTS_ENABLED,
          IS_CASE_SENSITIVE,
          SUPPORTS_APPEND,
          SUPPORTS_ATOMIC_DIRECTORY_DELETE,
          SUPPORTS_ATOMIC_RENAME,
          SUPPORTS_BLOCK_LOCALITY,
          SUPPORTS_CONCAT,
          SUPPORTS_SEEK,
          REJECTS_SEEK_PAST_EOF,
          SUPPORTS_STRICT_EXCEPTIONS,
          SUPPORTS_UNIX_PERMISSIONS,
          RENAME_RETURNS_FALSE_IF_DEST_EXISTS,
          RENAME_RETURNS_FALSE_IF_SOURCE_MISSING,
          SUPPORTS_SETTIMES,
          SUPPORTS_GETFILESTATUS,
          SUPPORTS_POSITIONED_READABLE,
          SUPPORTS_UNBUFFER,
          SUPPORTS_HFLUSH,
          SUPPORTS_HSYNC);

  QjfsContract(Configuration configuration) {
    super(configuration);
    ENABLED_OPTIONS.forEach(option -> configuration.setBoolean(getConfKey(option), true));
    configuration.set(getFilesystemConfKey(), configuration.get("fs.defaultFS"));
  }

  @Override
  public String getScheme() {
    return "hdfs";
  }
}
