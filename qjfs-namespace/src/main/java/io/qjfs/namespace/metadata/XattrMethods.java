package io.qjfs.namespace.metadata;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.GetXAttrsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.ListXAttrsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.ListXAttrsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.RemoveXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.SetXAttrRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto.XAttrNamespaceProto;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrSetFlagProto;

/** The methods that read and change extended attributes. */
public final class XattrMethods {
  private static final int MAX_XATTRS_PER_INODE = 32;
  private static final int MAX_XATTR_BYTES = 16_384;

  /** Denies the superuser the content of a file. It has no value and cannot be removed. */
  private static final XAttrProto UNREADABLE_BY_SUPERUSER =
      XAttrProto.newBuilder()
          .setNamespace(XAttrNamespaceProto.SECURITY)
          .setName("hdfs.unreadable.by.superuser")
          .build();

  private XattrMethods() {}

  public static void registerMethods(MethodTable methods) {
    methods.registerChange("setXAttr", XattrMethods::parseSetXattr);
    methods.registerChange("removeXAttr", XattrMethods::parseRemoveXattr);
    methods.registerRead("getXAttrs", XattrMethods::getXattrs);
    methods.registerRead("listXAttrs", XattrMethods::listXattrs);
  }

  public static void checkReadableBySuperuser(CallContext context, PathLookup lookup, Inode file)
      throws RemoteError {
    if (file.hasExtension()
        && context.isSuperuser(lookup.getCaller())
        && InodeExtension.fromBytes(file.getExtension())
            .xattrs()
            .contains(UNREADABLE_BY_SUPERUSER)) {
      throw Permissions.createError(
          lookup.getCaller(),
          "is a superuser, and "
              + lookup.getPath()
              + " has "
              + formatName(UNREADABLE_BY_SUPERUSER));
    }
  }

  private static Change parseSetXattr(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetXAttrRequestProto.parser(), bytes);
    XAttrProto xattr = copyKnownFields(request.getXAttr());
    int size = xattr.getNameBytes().size() + xattr.getValue().size();
    if (xattr.getName().isEmpty() || size > MAX_XATTR_BYTES) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "An extended attribute needs a name, and at most %d bytes of name and value: size=%d"
              .formatted(MAX_XATTR_BYTES, size));
    }
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        formatName(xattr),
        (context, lookup, edit) -> {
          Inode inode = getModifiableInode(context, lookup, xattr);
          InodeExtension extension = InodeExtension.fromBytes(inode.getExtension());
          List<XAttrProto> xattrs = new ArrayList<>(extension.xattrs());
          boolean existed = xattrs.removeIf(other -> hasSameName(other, xattr));
          XAttrSetFlagProto requiredFlag =
              existed ? XAttrSetFlagProto.XATTR_REPLACE : XAttrSetFlagProto.XATTR_CREATE;
          if ((request.getFlag() & requiredFlag.getNumber()) == 0) {
            throw new RemoteError(
                ErrorType.IO, "Setting " + formatName(xattr) + " requires flag=" + requiredFlag);
          }
          xattrs.addFirst(xattr);
          long xattrCount =
              xattrs.stream().filter(other -> !other.equals(UNREADABLE_BY_SUPERUSER)).count();
          Limits.checkRange("xattrCount", xattrCount, 0, MAX_XATTRS_PER_INODE);
          if (inode.isDirectory() && xattr.equals(UNREADABLE_BY_SUPERUSER)) {
            throw new RemoteError(ErrorType.IO, formatName(xattr) + " applies to files only");
          }
          edit.setExtension(inode, extension.withXattrs(xattrs).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private static Change parseRemoveXattr(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(RemoveXAttrRequestProto.parser(), bytes);
    XAttrProto xattr = request.getXAttr();
    Limits.checkRange("nameLength", xattr.getNameBytes().size(), 0, MAX_XATTR_BYTES);
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        formatName(xattr),
        (context, lookup, edit) -> {
          Inode inode = getModifiableInode(context, lookup, xattr);
          InodeExtension extension = InodeExtension.fromBytes(inode.getExtension());
          List<XAttrProto> xattrs = new ArrayList<>(extension.xattrs());
          if (!xattrs.isEmpty() && hasSameName(xattr, UNREADABLE_BY_SUPERUSER)) {
            throw Permissions.createError(caller, "cannot remove " + formatName(xattr));
          }
          if (!xattrs.removeIf(other -> hasSameName(other, xattr))) {
            throw createMissingError(ErrorType.IO, lookup, xattr);
          }
          edit.setExtension(inode, extension.withXattrs(xattrs).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private static void getXattrs(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError {
    var request = parseMessage(GetXAttrsRequestProto.parser(), bytes);
    // Repeating one name would otherwise multiply the size of the reply without bound.
    Limits.checkRange("xattrCount", request.getXAttrsCount(), 0, 2L * MAX_XATTRS_PER_INODE);
    PathLookup lookup = new PathLookup(caller, request.getSrcBytes());
    for (XAttrProto requested : request.getXAttrsList()) {
      checkNamespace(context, lookup, requested);
    }
    List<XAttrProto> visible = getVisibleXattrs(context, lookup);
    var response = GetXAttrsResponseProto.newBuilder();
    if (request.getXAttrsCount() == 0) {
      response.addAllXAttrs(visible);
    }
    for (XAttrProto requested : request.getXAttrsList()) {
      response.addXAttrs(
          visible.stream()
              .filter(xattr -> hasSameName(xattr, requested))
              .findFirst()
              .orElseThrow(() -> createMissingError(ErrorType.XATTR_NOT_FOUND, lookup, requested)));
    }
    writeMessage(reply, response.build());
  }

  private static void listXattrs(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError {
    var request = parseMessage(ListXAttrsRequestProto.parser(), bytes);
    var xattrs = getVisibleXattrs(context, new PathLookup(caller, request.getSrcBytes()));
    writeMessage(reply, ListXAttrsResponseProto.newBuilder().addAllXAttrs(xattrs).build());
  }

  private static List<XAttrProto> getVisibleXattrs(CallContext context, PathLookup lookup)
      throws RemoteError {
    Inode inode = lookup.getInode(context, Permissions.READ);
    return InodeExtension.fromBytes(inode.getExtension()).xattrs().stream()
        .filter(xattr -> isAccessible(context, lookup, xattr))
        .toList();
  }

  private static Inode getModifiableInode(CallContext context, PathLookup lookup, XAttrProto xattr)
      throws RemoteError {
    checkNamespace(context, lookup, xattr);
    Inode inode = lookup.getInode(context, 0);
    if (xattr.getNamespace() != XAttrNamespaceProto.USER) {
      return inode;
    }
    if (inode.isDirectory()
        && (inode.getAttributes().getPermission() & Permissions.STICKY_BIT) != 0) {
      lookup.checkOwner(inode);
    } else {
      lookup.checkAccess(inode, Permissions.WRITE);
    }
    return inode;
  }

  private static void checkNamespace(CallContext context, PathLookup lookup, XAttrProto xattr)
      throws RemoteError {
    if (!isAccessible(context, lookup, xattr)) {
      throw Permissions.createError(
          lookup.getCaller(), "has no access to xattr=" + formatName(xattr));
    }
  }

  private static boolean isAccessible(CallContext context, PathLookup lookup, XAttrProto xattr) {
    return switch (xattr.getNamespace()) {
      case USER -> true;
      case TRUSTED -> context.isSuperuser(lookup.getCaller());
      case SECURITY -> xattr.equals(UNREADABLE_BY_SUPERUSER);
      case RAW -> lookup.getPath().isRaw();
      case SYSTEM -> false;
    };
  }

  /** Drops unknown fields, which would be stored without counting toward the size limit. */
  private static XAttrProto copyKnownFields(XAttrProto xattr) {
    var copy = XAttrProto.newBuilder().setNamespace(xattr.getNamespace()).setName(xattr.getName());
    // HDFS does not distinguish an empty value from none.
    if (!xattr.getValue().isEmpty()) {
      copy.setValue(xattr.getValue());
    }
    return copy.build();
  }

  private static boolean hasSameName(XAttrProto first, XAttrProto second) {
    return first.getNamespace() == second.getNamespace()
        && first.getName().equals(second.getName());
  }

  private static String formatName(XAttrProto xattr) {
    return xattr.getNamespace().name().toLowerCase(Locale.ROOT) + "." + xattr.getName();
  }

  private static RemoteError createMissingError(
      ErrorType type, PathLookup lookup, XAttrProto xattr) {
    return new RemoteError(
        type, lookup.getPath() + " has no extended attribute " + formatName(xattr));
  }
}
