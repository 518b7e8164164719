package io.qjfs.common.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * One member's key and certificate, and the peers that it trusts. Every context requires TLS 1.3
 * with certificates on both sides. Netty contexts use BoringSSL where its native library loads.
 */
public final class TlsIdentity {
  public static final String PROTOCOL = "TLSv1.3";
  public static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private record Credentials(
      PrivateKey key,
      X509Certificate[] chain,
      List<X509Certificate> authorities,
      Function<X500Principal, Set<MemberRole>> roleResolver) {}

  /** Creates a TLS context from an identity. */
  @FunctionalInterface
  public interface ContextFactory<T> {
    T createContext(TlsIdentity identity) throws SSLException;
  }

  private final String name;
  private volatile Credentials credentials;

  TlsIdentity(
      String name,
      PrivateKey key,
      List<X509Certificate> chain,
      List<X509Certificate> authorities,
      Function<X500Principal, Set<MemberRole>> roleResolver) {
    this(
        name,
        new Credentials(key, chain.toArray(X509Certificate[]::new), authorities, roleResolver));
  }

  private TlsIdentity(String name, Credentials credentials) {
    this.name = name;
    this.credentials = credentials;
  }

  /** Makes each reload of {@code config} read this identity's files again. */
  public void followReloads(LiveConfig config) {
    config.addListener(
        next -> {
          Credentials loaded = load(next, name).credentials;
          return () -> credentials = loaded;
        });
  }

  /**
   * Returns a source of the context for new connections. It creates one at its first use and after
   * each reload, so that no session of the previous certificates is resumed.
   */
  public <T> Supplier<T> trackContext(ContextFactory<T> factory) {
    return new Supplier<>() {
      private @Nullable Credentials source;
      private @Nullable T context;

      @Override
      public synchronized T get() {
        Credentials current = credentials;
        if (context == null || !current.equals(source)) {
          try {
            context = factory.createContext(new TlsIdentity(name, current));
          } catch (SSLException e) {
            throw new UncheckedIOException(e);
          }
          source = current;
        }
        return context;
      }
    };
  }

  /**
   * Reads an identity from {@code tls.directory} and checks that peers would accept it.
   *
   * @param name a server ID or {@link ClusterConfig#ADMIN_NAME}
   */
  public static TlsIdentity load(ClusterConfig config, String name) throws IOException {
    Path directory = config.tls().directory();
    try {
      List<X509Certificate> chain = PemFiles.readCertificates(directory, name);
      MemberRoles roles = new MemberRoles(config);
      TlsIdentity identity =
          new TlsIdentity(
              name,
              PemFiles.readKey(directory, name, chain.getFirst()),
              chain,
              PemFiles.readCertificates(directory, CertificateAuthority.FILE_NAME),
              roles::findRoles);
      MemberTrustManager trustManager = identity.createTrustManager(roles.getRole(name));
      // TLS 1.3 handshakes pass the authentication type UNKNOWN.
      trustManager.checkClientTrusted(identity.credentials.chain(), "UNKNOWN");
      if (!name.equals(ClusterConfig.ADMIN_NAME)) {
        trustManager.checkServerTrusted(identity.credentials.chain(), "UNKNOWN");
        identity.checkJournalHandshake();
      }
      return identity;
    } catch (NoSuchFileException e) {
      throw new IOException(
          "%s is missing; create it with 'qjfs certificates generate' and copy it to this machine"
              .formatted(e.getFile()),
          e);
    } catch (CertificateException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "Certificate %s is not valid for this cluster: %s"
              .formatted(PemFiles.getCertificateFile(directory, name), cause.getMessage()),
          e);
    }
  }

  /** BoringSSL supports fewer key types than the JDK, which has validated the chain. */
  private void checkJournalHandshake() throws CertificateException {
    var peer =
        new TlsIdentity(
            name,
            credentials.key(),
            List.of(credentials.chain()),
            credentials.authorities(),
            _ -> EnumSet.allOf(MemberRole.class));
    try {
      runHandshake(peer, peer);
    } catch (SSLException | DecoderException e) {
      throw new CertificateException(
          "a journal connection fails with its key; use RSA, P-256, P-384, or P-521 with a P-521"
              + " authority: "
              + e.getMessage());
    }
  }

  /** Runs the handshake of a journal connection in memory, and throws unless it succeeds. */
  static void runHandshake(TlsIdentity client, TlsIdentity server) throws SSLException {
    SslHandler serverHandler = server.newNettyServerContext().newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel serverChannel = new EmbeddedChannel(serverHandler);
    EmbeddedChannel clientChannel =
        new EmbeddedChannel(client.newNettyClientContext().newHandler(ByteBufAllocator.DEFAULT));
    while (!clientChannel.outboundMessages().isEmpty()) {
      serverChannel.writeInbound(clientChannel.<Object>readOutbound());
      while (!serverChannel.outboundMessages().isEmpty()) {
        clientChannel.writeInbound(serverChannel.<Object>readOutbound());
      }
    }
    if (!serverHandler.handshakeFuture().isSuccess()) {
      throw new SSLException(
          "The handshake is incomplete", serverHandler.handshakeFuture().cause());
    }
    clientChannel.finishAndReleaseAll();
    serverChannel.finishAndReleaseAll();
  }

  /** Returns whether {@code directory} holds a certificate for {@code name}. */
  public static boolean existsIn(Path directory, String name) {
    return Files.exists(PemFiles.getCertificateFile(directory, name));
  }

  /** Returns the server ID or {@link ClusterConfig#ADMIN_NAME}. */
  public String getName() {
    return name;
  }

  /** Writes {@code NAME.crt} and {@code NAME.key}. */
  public void save(Path directory) throws IOException {
    PemFiles.writeKeyAndCertificate(directory, name, credentials.key(), credentials.chain()[0]);
  }

  /** Returns the earliest expiry time in the certificate chain, including its authority. */
  public Instant getExpiryTime() {
    X509Certificate[] chain = credentials.chain();
    X500Principal issuer = chain[chain.length - 1].getIssuerX500Principal();
    Optional<X509Certificate> authority =
        credentials.authorities().stream()
            .filter(candidate -> candidate.getSubjectX500Principal().equals(issuer))
            .max(Comparator.comparing(X509Certificate::getNotAfter));
    return Stream.concat(Stream.of(chain), authority.stream())
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Returns whether {@code subject}, whose chain is valid, has one of {@code roles}. */
  public boolean hasAnyRole(X500Principal subject, MemberRole... roles) {
    return !Collections.disjoint(credentials.roleResolver().apply(subject), List.of(roles));
  }

  private MemberTrustManager createTrustManager(MemberRole... peerRoles) {
    return new MemberTrustManager(
        credentials.authorities(), subject -> hasAnyRole(subject, peerRoles));
  }

  /**
   * BoringSSL does not verify P-521 handshake signatures. The choice depends on the authorities,
   * because peers have those too and must make the same choice.
   */
  private SslProvider selectProvider() {
    boolean hasP521Authority =
        credentials.authorities().stream()
            .anyMatch(
                authority ->
                    authority.getPublicKey() instanceof ECKey ecKey
                        && ecKey.getParams().getCurve().getField().getFieldSize() == 521);
    return hasP521Authority ? SslProvider.JDK : SslContext.defaultServerProvider();
  }

  /** Returns the context of a journal port, which accepts only namespace servers. */
  public SslContext newNettyServerContext() throws SSLException {
    return SslContextBuilder.forServer(credentials.key(), credentials.chain())
        .trustManager(createTrustManager(MemberRole.NAMESPACE_SERVER))
        .clientAuth(ClientAuth.REQUIRE)
        .sslProvider(selectProvider())
        .protocols(PROTOCOL)
        .build();
  }

  /** Returns a context that accepts only journal servers. */
  public SslContext newNettyClientContext() throws SSLException {
    return SslContextBuilder.forClient()
        .keyManager(credentials.key(), credentials.chain())
        .trustManager(createTrustManager(MemberRole.JOURNAL_SERVER))
        .endpointIdentificationAlgorithm(null)
        .sslProvider(selectProvider())
        .protocols(PROTOCOL)
        .build();
  }

  /** Returns a context for either side. A server must also call {@code setNeedClientAuth}. */
  public SSLContext newJdkContext(MemberRole... peerRoles) {
    try {
      // The store exists only in memory. PKCS12 would run a slow key derivation at every start.
      KeyStore store = KeyStore.getInstance("JKS");
      char[] password = new char[0];
      store.load(null, null);
      store.setKeyEntry(name, credentials.key(), password, credentials.chain());
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(store, password);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          factory.getKeyManagers(), new TrustManager[] {createTrustManager(peerRoles)}, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("Cannot create a TLS context for " + name, e);
    }
  }
}
