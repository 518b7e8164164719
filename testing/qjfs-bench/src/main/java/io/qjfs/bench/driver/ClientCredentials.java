package io.qjfs.bench.driver;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.security.PrivilegedExceptionAction;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.jspecify.annotations.Nullable;

/** How the benchmark's users authenticate. Implementations are thread-safe. */
public interface ClientCredentials {
  ClientCredentials SIMPLE = _ -> null;

  /** Returns the delegation token of {@code user}, or null for simple authentication. */
  @Nullable Token<?> findToken(String user);

  /** Obtains each user's token on its first use, through impersonation by {@code issuer}. */
  static ClientCredentials createForTokens(
      Configuration configuration, UserGroupInformation issuer) {
    Map<String, Token<?>> tokensByUser = new ConcurrentHashMap<>();
    return user -> tokensByUser.computeIfAbsent(user, _ -> issueToken(configuration, issuer, user));
  }

  private static Token<?> issueToken(
      Configuration configuration, UserGroupInformation issuer, String user) {
    try (DistributedFileSystem fileSystem =
        openAsUser(configuration, UserGroupInformation.createProxyUser(user, issuer))) {
      return fileSystem.getDelegationToken(user);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot obtain a delegation token for user=" + user, e);
    }
  }

  /** Opens an unmodified Hadoop client. The caller closes it. */
  default DistributedFileSystem openFileSystem(Configuration configuration, String user)
      throws IOException {
    UserGroupInformation caller = UserGroupInformation.createRemoteUser(user);
    Token<?> token = findToken(user);
    if (token != null) {
      caller.addToken(token);
    }
    return openAsUser(configuration, caller);
  }

  private static DistributedFileSystem openAsUser(
      Configuration configuration, UserGroupInformation caller) throws IOException {
    PrivilegedExceptionAction<FileSystem> action = () -> FileSystem.newInstance(configuration);
    try {
      return (DistributedFileSystem) caller.doAs(action);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while opening a client for user=" + caller);
    }
  }
}
