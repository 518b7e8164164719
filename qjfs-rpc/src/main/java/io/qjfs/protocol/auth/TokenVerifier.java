package io.qjfs.protocol.auth;

import io.qjfs.protocol.wire.RemoteError;

/** Checks the delegation token that a connection presents. */
@FunctionalInterface
public interface TokenVerifier {
  /**
   * A token that is currently valid.
   *
   * @param user the short name of the token's owner
   * @param realUser the short name of the user that obtained it by impersonation, or empty
   * @param password the secret that the client must prove it knows
   * @param hasPrincipalNames whether both names are still Kerberos principals
   */
  record VerifiedToken(String user, String realUser, byte[] password, boolean hasPrincipalNames) {
    public VerifiedToken(String user, String realUser, byte[] password) {
      this(user, realUser, password, false);
    }

    public VerifiedToken withShortNames(PrincipalMapper mapper) throws RemoteError {
      return hasPrincipalNames
          ? new VerifiedToken(mapper.getShortName(user), mapper.getShortName(realUser), password)
          : this;
    }
  }

  /**
   * Runs on an authentication thread and may block briefly.
   *
   * @throws RemoteError INVALID_TOKEN to fail the client, or STANDBY to send it to another server
   */
  VerifiedToken verifyToken(byte[] identifier) throws RemoteError;
}
