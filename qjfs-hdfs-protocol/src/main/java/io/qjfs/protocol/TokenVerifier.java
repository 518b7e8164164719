package io.qjfs.protocol;

/** Checks the delegation token that a connection presents. */
@FunctionalInterface
public interface TokenVerifier {
  /**
   * A token that is currently valid.
   *
   * @param user the short name of the token's owner
   * @param realUser the short name of the user that obtained it by impersonation, or empty
   * @param password the secret that the client must prove it knows
   */
  record VerifiedToken(String user, String realUser, byte[] password) {}

  /**
   * Runs on an authentication thread and may block briefly.
   *
   * @throws RemoteError INVALID_TOKEN to fail the client, or STANDBY to send it to another server
   */
  VerifiedToken verifyToken(byte[] identifier) throws RemoteError;
}
