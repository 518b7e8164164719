package io.qjfs.storagesim;

import io.qjfs.protocol.client.RpcMethod;

/**
 * The simulator's control calls, carried by Hadoop RPC. A request is a sequence of varints without
 * tags. A reply is empty, a bitmap or JSON. The protocol name includes the version.
 */
final class ControlProtocol {
  static final String NAME = "io.qjfs.storagesim.ControlProtocolV1";
  static final String USER = "qjfs";

  /**
   * Repeated: block ID, generation stamp, length, replica state, node count, node indexes. Returns
   * the bitmap of the nodes that refuse blocks.
   */
  static final String STORE_REPLICAS = "storeReplicas";

  /** First node index, node count. */
  static final String STOP_NODES = "stopNodes";

  /** First node index, node count. */
  static final String START_NODES = "startNodes";

  /** First node index, node count. */
  static final String REREGISTER_NODES = "reregisterNodes";

  /** First node index, node count, free bytes, stream count, command time in nanoseconds. */
  static final String SET_CONDITIONS = "setConditions";

  /** First node index, node count. */
  static final String FAIL_VOLUME = "failVolume";

  /** Interval in milliseconds. */
  static final String SET_INCREMENTAL_REPORT_INTERVAL = "setIncrementalReportInterval";

  /** Block ID. Returns an array of {@link StoredReplica}. */
  static final String FIND_REPLICAS = "findReplicas";

  /** Returns {@link SimulatorStatistics}. */
  static final String GET_STATISTICS = "getStatistics";

  private ControlProtocol() {}

  static RpcMethod createMethod(String methodName) {
    return new RpcMethod(NAME, methodName);
  }
}
