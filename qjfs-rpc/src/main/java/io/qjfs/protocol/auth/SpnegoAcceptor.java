package io.qjfs.protocol.auth;

import io.qjfs.common.Failures;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.security.auth.Subject;
import org.ietf.jgss.GSSContext;
import org.ietf.jgss.GSSCredential;
import org.ietf.jgss.GSSException;
import org.ietf.jgss.GSSManager;

/** Checks the Kerberos tickets of HTTP requests. Thread-safe. */
public final class SpnegoAcceptor {

  private final Subject subject;
  private final PrincipalMapper principalMapper;
  private final GroupResolver groupResolver;

  /** Checks that the keytab holds a key for the principal. */
  public SpnegoAcceptor(
      String principal,
      Path keytabPath,
      PrincipalMapper principalMapper,
      GroupResolver groupResolver)
      throws IOException {
    subject = SaslAcceptor.createSubject(principal, keytabPath);
    this.principalMapper = principalMapper;
    this.groupResolver = groupResolver;
  }

  /** Accepts a Base64 token that completes the negotiation in one step. Blocks. */
  public CompletableFuture<Caller> acceptToken(String token, InetAddress address)
      throws RemoteError {
    try {
      return Subject.callAs(
          subject, () -> establishContext(Base64.getDecoder().decode(token), address));
    } catch (CompletionException e) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL, "Authentication failed: " + Failures.describeFailure(e));
    }
  }

  private CompletableFuture<Caller> establishContext(byte[] token, InetAddress address)
      throws GSSException, RemoteError {
    GSSContext context = GSSManager.getInstance().createContext((GSSCredential) null);
    try {
      context.acceptSecContext(token, 0, token.length);
      if (!context.isEstablished()) {
        throw new GSSException(GSSException.DEFECTIVE_TOKEN);
      }
      String user = principalMapper.getShortName(context.getSrcName().toString());
      UserNames.checkUserName(user);
      return groupResolver
          .resolveGroups(user)
          .thenApply(
              groups -> new Caller(user, groups, address, AuthenticationMethod.KERBEROS, null));
    } finally {
      context.dispose();
    }
  }
}
