package io.qjfs.protocol.auth;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.jspecify.annotations.Nullable;

/**
 * An effective user and, with impersonation, the different user that acts on its behalf.
 *
 * @param user empty if a connection context names no user
 */
public record UserNames(String user, @Nullable String realUser) {
  private static final int MAX_USER_LENGTH = 255;

  public UserNames {
    if (realUser != null && (realUser.isEmpty() || realUser.equals(user))) {
      realUser = null;
    }
  }

  /** Decodes by hand, because 10,000 contexts arrive before the JIT compiler has seen many. */
  public static UserNames parseConnectionContext(byte[] context) {
    ProtoReader reader = new ProtoReader(context);
    String user = "";
    String realUser = null;
    while (reader.hasRemaining()) {
      int contextTag = reader.readTag();
      if (contextTag
          != ((IpcConnectionContextProto.USERINFO_FIELD_NUMBER << 3) | LENGTH_DELIMITED)) {
        reader.skipField(contextTag);
        continue;
      }
      int contextLimit = reader.beginMessage();
      while (reader.hasRemaining()) {
        int tag = reader.readTag();
        switch (tag) {
          case (UserInformationProto.EFFECTIVEUSER_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
              user = reader.readString();
          case (UserInformationProto.REALUSER_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
              realUser = reader.readString();
          default -> reader.skipField(tag);
        }
      }
      reader.endMessage(contextLimit);
    }
    return new UserNames(user, realUser);
  }

  UserNames toShortNames(PrincipalMapper mapper) throws RemoteError {
    return new UserNames(
        mapper.getShortName(user), realUser == null ? null : mapper.getShortName(realUser));
  }

  public static void checkUserName(String user) throws RemoteError {
    boolean valid = !user.isEmpty() && user.length() <= MAX_USER_LENGTH;
    for (int index = 0; valid && index < user.length(); index++) {
      valid = !Character.isISOControl(user.charAt(index));
    }
    if (!valid) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "A user name must have 1 to " + MAX_USER_LENGTH + " characters and no control character");
    }
  }
}
