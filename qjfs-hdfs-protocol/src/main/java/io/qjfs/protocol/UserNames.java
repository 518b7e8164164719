package io.qjfs.protocol;

import static io.qjfs.protocol.ProtoReader.LENGTH_DELIMITED;

import org.jspecify.annotations.Nullable;

/**
 * An effective user and, with impersonation, the different user that acts on its behalf.
 *
 * @param user empty if a connection context names no user
 */
record UserNames(String user, @Nullable String realUser) {
  UserNames {
    if (realUser != null && (realUser.isEmpty() || realUser.equals(user))) {
      realUser = null;
    }
  }

  /** Decodes by hand, because 10,000 contexts arrive before the JIT compiler has seen many. */
  static UserNames parseConnectionContext(byte[] context) {
    ProtoReader reader = new ProtoReader(context);
    String user = "";
    String realUser = null;
    while (reader.hasRemaining()) {
      int contextTag = reader.readTag();
      if (contextTag != ((2 << 3) | LENGTH_DELIMITED)) {
        reader.skipField(contextTag);
        continue;
      }
      int contextLimit = reader.beginMessage();
      while (reader.hasRemaining()) {
        int tag = reader.readTag();
        switch (tag) {
          case (1 << 3) | LENGTH_DELIMITED -> user = reader.readString();
          case (2 << 3) | LENGTH_DELIMITED -> realUser = reader.readString();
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
}
