package io.qjfs.protocol.auth;

import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.common.memory.HeapShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.Subject;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.kerberos.KeyTab;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import javax.security.sasl.SaslServerFactory;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslAuth;

/**
 * A server's Kerberos identity and its means to check delegation tokens. It only accepts tickets,
 * so it never contacts the KDC and has nothing to renew. Thread-safe.
 */
public final class SaslAcceptor {
  private static final Pattern SERVICE_PRINCIPAL = Pattern.compile("([^/@]+)/([^/@]+)@[^/@]+");

  /** Hadoop clients use these values as the DIGEST-MD5 URI and realm. */
  private static final SaslAuth TOKEN_OFFER =
      createOffer(AuthenticationMethod.TOKEN, "DIGEST-MD5", "", "default");

  private final Subject subject;
  private final SaslServerFactory tokenFactory =
      SaslFactories.findServerFactory(TOKEN_OFFER.getMechanism());
  private final SaslServerFactory kerberosFactory;
  private final SaslAuth kerberosOffer;
  private final Map<String, String> properties;
  private final PrincipalMapper principalMapper;
  private final TokenVerifier tokenVerifier;
  private final WorkerPool workers =
      new WorkerPool(
          "sasl",
          Math.max(4, Runtime.getRuntime().availableProcessors()),
          HeapShare.HANDSHAKES.getLimitBytes());

  /**
   * Checks that the keytab holds a key for the principal.
   *
   * @param principal of the form {@code service/host@REALM}
   */
  public SaslAcceptor(
      String principal,
      Path keytabPath,
      Protection protection,
      PrincipalMapper principalMapper,
      TokenVerifier tokenVerifier)
      throws IOException {
    Matcher parts = SERVICE_PRINCIPAL.matcher(principal);
    if (!parts.matches()) {
      throw new IOException("Kerberos principal=" + principal + " is not service/host@REALM");
    }
    subject = createSubject(principal, keytabPath);
    kerberosOffer =
        createOffer(AuthenticationMethod.KERBEROS, "GSSAPI", parts.group(1), parts.group(2));
    kerberosFactory = SaslFactories.findServerFactory(kerberosOffer.getMechanism());
    String qualityOfProtection =
        switch (protection) {
          case AUTHENTICATION -> "auth";
          case INTEGRITY -> "auth-int";
          case PRIVACY -> "auth-conf";
        };
    properties = Map.of(Sasl.QOP, qualityOfProtection, Sasl.SERVER_AUTH, "true");
    this.principalMapper = principalMapper;
    this.tokenVerifier = tokenVerifier;
  }

  static Subject createSubject(String principal, Path keytabPath) throws IOException {
    if (!Files.isReadable(keytabPath)) {
      throw new IOException("Cannot read keytab=" + keytabPath);
    }
    KerberosPrincipal kerberosPrincipal = new KerberosPrincipal(principal);
    KeyTab keytab = KeyTab.getInstance(kerberosPrincipal, keytabPath.toFile());
    if (keytab.getKeys(kerberosPrincipal).length == 0) {
      throw new IOException("keytab=" + keytabPath + " has no key for principal=" + principal);
    }
    Subject subject = new Subject();
    subject.getPrincipals().add(kerberosPrincipal);
    subject.getPrivateCredentials().add(keytab);
    return subject;
  }

  private static SaslAuth createOffer(
      AuthenticationMethod method, String mechanism, String protocol, String serverId) {
    return SaslAuth.newBuilder()
        .setMethod(method.name())
        .setMechanism(mechanism)
        .setProtocol(protocol)
        .setServerId(serverId)
        .build();
  }

  public SaslAuth getOffer(AuthenticationMethod method) {
    return switch (method) {
      case KERBEROS -> kerberosOffer;
      case TOKEN -> TOKEN_OFFER;
      case SIMPLE -> createOffer(method, "", "", "");
    };
  }

  public SaslServer createServer(AuthenticationMethod method, CallbackHandler callbacks)
      throws SaslException {
    SaslAuth offer = getOffer(method);
    // Without a server name the JDK accepts tickets for the subject's principal. With one it would
    // derive the realm from the host name through krb5.conf and DNS.
    String serverName = method == AuthenticationMethod.KERBEROS ? null : offer.getServerId();
    SaslServerFactory factory =
        method == AuthenticationMethod.KERBEROS ? kerberosFactory : tokenFactory;
    try {
      return Subject.callAs(
          subject,
          () ->
              factory.createSaslServer(
                  offer.getMechanism(), offer.getProtocol(), serverName, properties, callbacks));
    } catch (CompletionException e) {
      throw new SaslException("Cannot create a server for mechanism=" + offer.getMechanism(), e);
    }
  }

  public <T> CompletableFuture<T> submitTask(int inputBytes, Callable<T> task) {
    return workers.submitTask(inputBytes, task);
  }

  public PrincipalMapper getPrincipalMapper() {
    return principalMapper;
  }

  public TokenVerifier getTokenVerifier() {
    return tokenVerifier;
  }
}
