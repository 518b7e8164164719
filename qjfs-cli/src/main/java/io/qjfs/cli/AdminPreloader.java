package io.qjfs.cli;

import io.qjfs.common.admin.Json;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.status.JournalProcessStatus;
import io.qjfs.server.status.NamespaceServerStatus;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Initializes TLS and JSON mapping on other threads, while the caller reads the configuration. Each
 * takes about half a second; see journal/process-start.md.
 */
public final class AdminPreloader {
  private AdminPreloader() {}

  public static void startThreads() {
    Thread.Builder builder = Thread.ofPlatform().name("preloader-", 0).daemon();
    builder.start(AdminPreloader::initializeTls);
    builder.start(AdminPreloader::initializeJson);
  }

  private static void initializeTls() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      generator.generateKeyPair();
      SSLContext context = SSLContext.getInstance(TlsIdentity.PROTOCOL);
      context.init(new KeyManager[0], new TrustManager[0], null);
      context.createSSLEngine();
    } catch (GeneralSecurityException _) {
      // The first real use reports it.
    }
  }

  private static void initializeJson() {
    Json.MAPPER.writeValueAsBytes(Map.of());
    Json.MAPPER.readerFor(NamespaceServerStatus.class);
    Json.MAPPER.readerFor(JournalProcessStatus.class);
  }
}
