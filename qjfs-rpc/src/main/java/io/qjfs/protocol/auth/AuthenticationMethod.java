package io.qjfs.protocol.auth;

/** How a connection proved its identity. */
public enum AuthenticationMethod {
  /** The server trusts the user name that the client states. */
  SIMPLE,
  KERBEROS,
  /** A delegation token. */
  TOKEN
}
