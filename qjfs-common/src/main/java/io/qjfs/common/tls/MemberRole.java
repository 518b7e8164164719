package io.qjfs.common.tls;

/** What a certificate permits. docs/manual/security.md lists the rights of each role. */
public enum MemberRole {
  ADMINISTRATOR,
  NAMESPACE_SERVER,
  JOURNAL_SERVER
}
