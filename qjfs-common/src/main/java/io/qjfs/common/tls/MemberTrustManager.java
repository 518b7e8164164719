package io.qjfs.common.tls;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * Accepts a peer whose chain leads to a trusted authority and whose subject is permitted. The
 * subject check replaces host name verification, in both directions: a site's authority also signs
 * certificates for hosts that must not write to the journal.
 */
final class MemberTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager chainValidator;
  private final Predicate<X500Principal> isPermitted;

  MemberTrustManager(List<X509Certificate> authorities, Predicate<X500Principal> isPermitted) {
    this.isPermitted = isPermitted;
    try {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      chainValidator = (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("Cannot create a PKIX trust manager", e);
    }
  }

  private void checkSubject(X509Certificate certificate) throws CertificateException {
    X500Principal subject = certificate.getSubjectX500Principal();
    if (!isPermitted.test(subject)) {
      throw new CertificateException(
          "Subject \"%s\" lacks the required role; check its CN, cluster-id, tls.subjects and tls.allowed-subjects"
              .formatted(subject.getName()));
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkClientTrusted(chain, authType);
    checkSubject(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    chainValidator.checkServerTrusted(chain, authType);
    checkSubject(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return chainValidator.getAcceptedIssuers();
  }
}
