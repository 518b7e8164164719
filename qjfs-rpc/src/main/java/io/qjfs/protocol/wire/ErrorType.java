package io.qjfs.protocol.wire;

/** Exception classes that Hadoop clients match by exact name. */
public enum ErrorType {
  IO("java.io.IOException"),
  FILE_NOT_FOUND("java.io.FileNotFoundException"),
  ILLEGAL_ARGUMENT("java.lang.IllegalArgumentException"),
  UNSUPPORTED_OPERATION("java.lang.UnsupportedOperationException"),
  HADOOP_ILLEGAL_ARGUMENT("org.apache.hadoop.HadoopIllegalArgumentException"),
  STANDBY("org.apache.hadoop.ipc.StandbyException"),
  RETRIABLE("org.apache.hadoop.ipc.RetriableException"),
  RETRY_ON_ACTIVE("org.apache.hadoop.ipc.ObserverRetryOnActiveException"),
  NO_SUCH_METHOD("org.apache.hadoop.ipc.RpcNoSuchMethodException"),
  NO_SUCH_PROTOCOL("org.apache.hadoop.ipc.RpcNoSuchProtocolException"),
  SERVICE_FAILED("org.apache.hadoop.ha.ServiceFailedException"),
  HEALTH_CHECK_FAILED("org.apache.hadoop.ha.HealthCheckFailedException"),
  ACCESS_CONTROL("org.apache.hadoop.security.AccessControlException"),
  INVALID_TOKEN("org.apache.hadoop.security.token.SecretManager$InvalidToken"),
  FILE_ALREADY_EXISTS("org.apache.hadoop.fs.FileAlreadyExistsException"),
  PARENT_NOT_DIRECTORY("org.apache.hadoop.fs.ParentNotDirectoryException"),
  PATH_IS_NOT_EMPTY_DIRECTORY("org.apache.hadoop.fs.PathIsNotEmptyDirectoryException"),
  INVALID_PATH("org.apache.hadoop.fs.InvalidPathException"),
  PATH_IS_NOT_DIRECTORY("org.apache.hadoop.fs.PathIsNotDirectoryException"),
  ACL("org.apache.hadoop.hdfs.protocol.AclException"),
  XATTR_NOT_FOUND("org.apache.hadoop.hdfs.protocol.XAttrNotFoundException"),
  NO_EC_POLICY_SET("org.apache.hadoop.hdfs.protocol.NoECPolicySetException"),
  NAME_QUOTA_EXCEEDED("org.apache.hadoop.hdfs.protocol.NSQuotaExceededException"),
  SPACE_QUOTA_EXCEEDED("org.apache.hadoop.hdfs.protocol.DSQuotaExceededException"),
  NAME_TOO_LONG("org.apache.hadoop.hdfs.protocol.FSLimitException$PathComponentTooLongException"),
  DIRECTORY_FULL(
      "org.apache.hadoop.hdfs.protocol.FSLimitException$MaxDirectoryItemsExceededException"),
  ALREADY_BEING_CREATED("org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException"),
  RECOVERY_IN_PROGRESS("org.apache.hadoop.hdfs.protocol.RecoveryInProgressException"),
  LEASE_EXPIRED("org.apache.hadoop.hdfs.server.namenode.LeaseExpiredException"),
  SNAPSHOT("org.apache.hadoop.hdfs.protocol.SnapshotException"),
  SNAPSHOT_ACCESS_CONTROL("org.apache.hadoop.hdfs.protocol.SnapshotAccessControlException"),
  SAFE_MODE("org.apache.hadoop.hdfs.server.namenode.SafeModeException");

  private final String className;

  ErrorType(String className) {
    this.className = className;
  }

  public String getClassName() {
    return className;
  }
}
