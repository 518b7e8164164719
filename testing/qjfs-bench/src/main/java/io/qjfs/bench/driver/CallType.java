package io.qjfs.bench.driver;

import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.Protocols;

/** The categories for which latency is recorded separately. */
public enum CallType {
  GET_BLOCK_LOCATIONS("getBlockLocations", false),
  GET_FILE_INFO("getFileInfo", false),
  GET_LISTING("getListing", false),
  GET_CONTENT_SUMMARY("getContentSummary", false),
  RENEW_LEASE("renewLease", false),
  MKDIRS("mkdirs", true),
  CREATE("create", true),
  ADD_BLOCK("addBlock", true),
  ABANDON_BLOCK("abandonBlock", true),
  COMPLETE("complete", true),
  RENAME("rename", true),
  DELETE("delete", true),
  /** A call outside the site workload, whose operation overrides {@link Operation#getMethod}. */
  OTHER_READ("otherRead", false),
  OTHER_CHANGE("otherChange", true);

  @SuppressWarnings("ImmutableEnumChecker") // RpcMethod is immutable.
  private final RpcMethod method;

  private final boolean change;

  CallType(String methodName, boolean change) {
    this.method = new RpcMethod(Protocols.CLIENT, methodName);
    this.change = change;
  }

  public RpcMethod getMethod() {
    return method;
  }

  public boolean isChange() {
    return change;
  }

  boolean isStandbyRead() {
    return !change && this != RENEW_LEASE && this != OTHER_READ;
  }
}
