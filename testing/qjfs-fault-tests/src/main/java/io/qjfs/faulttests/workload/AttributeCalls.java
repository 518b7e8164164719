package io.qjfs.faulttests.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import java.io.IOException;
import java.util.EnumSet;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;

/** Stores the model's numbers in access times, quotas, ACL entries and extended attributes. */
final class AttributeCalls {
  /** Tags are stored as access times after the year 2200, which no server sets by itself. */
  static final long TAG_BASE_MILLIS = 1L << 43;

  private static final String XATTR_NAME = "user.value";
  private static final String ACL_USER_PREFIX = "user";

  private AttributeCalls() {}

  static Result changeAttribute(
      ClientProtocol server, String path, Operation.AttributeChange change) throws IOException {
    switch (change) {
      case Operation.SetPermission(_, int permission) ->
          server.setPermission(path, new FsPermission(permission));
      case Operation.SetTag(_, long tag) -> server.setTimes(path, -1, TAG_BASE_MILLIS + tag);
      case Operation.SetQuota(_, long quota) ->
          server.setQuota(path, quota, HdfsConstants.QUOTA_DONT_SET, null);
      case Operation.SetAcl(_, long user) ->
          server.setAcl(
              path,
              AclEntry.parseAclSpec(
                  "user::rwx,user:"
                      + ACL_USER_PREFIX
                      + user
                      + ":r--,group::---,mask::r-x,other::---",
                  true));
      case Operation.RemoveAcl _ -> server.removeAcl(path);
      case Operation.SetXattr(_, long value, boolean replace) ->
          server.setXAttr(
              path,
              XAttrHelper.buildXAttr(XATTR_NAME, Long.toString(value).getBytes(US_ASCII)),
              replace ? EnumSet.allOf(XAttrSetFlag.class) : EnumSet.of(XAttrSetFlag.CREATE));
      case Operation.RemoveXattr _ -> server.removeXAttr(path, XAttrHelper.buildXAttr(XATTR_NAME));
    }
    return Result.TRUE;
  }

  static Result readAclUser(ClientProtocol server, String path) throws IOException {
    return new Result.Value(
        server.getAclStatus(path).getEntries().stream()
            .filter(entry -> entry.getName() != null)
            .mapToLong(entry -> Long.parseLong(entry.getName().substring(ACL_USER_PREFIX.length())))
            .sum());
  }

  static Result readXattr(ClientProtocol server, String path) throws IOException {
    return new Result.Value(
        server.getXAttrs(path, null).stream()
            .mapToLong(xattr -> Long.parseLong(new String(xattr.getValue(), US_ASCII)))
            .sum());
  }
}
