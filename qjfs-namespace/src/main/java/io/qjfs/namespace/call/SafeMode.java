package io.qjfs.namespace.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;

/** Safe mode: a replicated flag with which an administrator makes the namespace read-only. */
public final class SafeMode {
  private static final RecordType RECORD_TYPE = RecordType.SETTING;
  private static final byte[] RECORD_KEY = "safeMode".getBytes(UTF_8);
  private static final byte[] RECORD_VALUE = {1};

  private SafeMode() {}

  public static boolean isEnabled(NamespaceView view) {
    return view.getRecord(RECORD_TYPE, RECORD_KEY) != null;
  }

  public static void checkDisabled(NamespaceView view) throws RemoteError {
    if (isEnabled(view)) {
      throw new RemoteError(
          ErrorType.SAFE_MODE,
          "Name node is in safe mode. An administrator can end it with: hdfs dfsadmin -safemode"
              + " leave");
    }
  }

  public static void setEnabled(EditBuilder edit, boolean isEnabled) {
    if (isEnabled) {
      edit.putRecord(RECORD_TYPE, RECORD_KEY, RECORD_VALUE);
    } else {
      edit.removeRecord(RECORD_TYPE, RECORD_KEY);
    }
  }
}
