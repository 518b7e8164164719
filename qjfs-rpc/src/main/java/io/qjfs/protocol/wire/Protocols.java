package io.qjfs.protocol.wire;

/** Protocol names as they appear in Hadoop RPC method headers. */
public final class Protocols {
  public static final String CLIENT = "org.apache.hadoop.hdfs.protocol.ClientProtocol";
  public static final String DATANODE = "org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol";
  public static final String DATANODE_LIFELINE =
      "org.apache.hadoop.hdfs.server.protocol.DatanodeLifelineProtocol";
  public static final String NAMENODE = "org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol";
  public static final String HA_SERVICE = "org.apache.hadoop.ha.HAServiceProtocol";
  public static final String USER_MAPPINGS = "org.apache.hadoop.tools.GetUserMappingsProtocol";
  public static final String REFRESH_USER_MAPPINGS =
      "org.apache.hadoop.security.RefreshUserMappingsProtocol";
  public static final String RECONFIGURATION =
      "org.apache.hadoop.hdfs.protocol.ReconfigurationProtocol";

  private Protocols() {}
}
