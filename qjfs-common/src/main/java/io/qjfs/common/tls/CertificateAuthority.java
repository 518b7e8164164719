package io.qjfs.common.tls;

import static io.qjfs.common.tls.MemberRoles.createSubject;

import io.qjfs.common.config.ClusterConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. It issues ECDSA P-256 certificates. */
public final class CertificateAuthority {
  static final String FILE_NAME = "ca";

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

  private final String clusterId;
  private final PrivateKey key;
  private final X509Certificate certificate;

  private CertificateAuthority(String clusterId, PrivateKey key, X509Certificate certificate) {
    this.clusterId = clusterId;
    this.key = key;
    this.certificate = certificate;
  }

  /** Generates an authority in memory. */
  public static CertificateAuthority generate(String clusterId) {
    KeyPair keyPair = generateKeyPair();
    X500Principal subject = createSubject("qjfs certificate authority", clusterId);
    return new CertificateAuthority(
        clusterId,
        keyPair.getPrivate(),
        signCertificate(
            subject, keyPair.getPublic(), subject, keyPair.getPrivate(), AUTHORITY_VALIDITY));
  }

  /**
   * Writes the missing identities to {@code tls.directory}, or all of them if {@code renew} is set,
   * and returns their names. An existing authority is never replaced.
   */
  public static List<String> issueClusterIdentities(
      ClusterConfig config, Duration validity, boolean renew) throws IOException {
    Path directory = config.tls().directory();
    List<String> names =
        config.getIdentityNames().stream()
            .filter(name -> renew || !TlsIdentity.existsIn(directory, name))
            .toList();
    if (!names.isEmpty()) {
      CertificateAuthority authority = loadOrGenerate(directory, config.clusterId());
      for (String name : names) {
        authority.issueIdentity(name, validity).save(directory);
      }
    }
    return names;
  }

  private static CertificateAuthority loadOrGenerate(Path directory, String clusterId)
      throws IOException {
    if (!TlsIdentity.existsIn(directory, FILE_NAME)
        && Files.notExists(PemFiles.getKeyFile(directory, FILE_NAME))) {
      CertificateAuthority authority = generate(clusterId);
      authority.save(directory);
      return authority;
    }
    X509Certificate certificate = PemFiles.readCertificates(directory, FILE_NAME).getFirst();
    return new CertificateAuthority(
        clusterId, PemFiles.readKey(directory, FILE_NAME, certificate), certificate);
  }

  /** Writes {@code ca.crt} and {@code ca.key}. */
  public void save(Path directory) throws IOException {
    PemFiles.writeKeyAndCertificate(directory, FILE_NAME, key, certificate);
  }

  /** Issues an identity that is valid for one year. */
  public TlsIdentity issueIdentity(String name) {
    return issueIdentity(name, Duration.ofDays(365));
  }

  /** Until it is saved and loaded, the identity grants every role to this authority's subjects. */
  public TlsIdentity issueIdentity(String name, Duration validity) {
    KeyPair keyPair = generateKeyPair();
    X509Certificate issued =
        signCertificate(
            createSubject(name, clusterId),
            keyPair.getPublic(),
            certificate.getSubjectX500Principal(),
            key,
            validity);
    return new TlsIdentity(
        name,
        keyPair.getPrivate(),
        List.of(issued),
        List.of(certificate),
        _ -> EnumSet.allOf(MemberRole.class));
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK cannot generate P-256 keys", e);
    }
  }

  static X509Certificate signCertificate(
      X500Principal subject,
      PublicKey publicKey,
      X500Principal issuer,
      PrivateKey issuerKey,
      Duration validity) {
    boolean isAuthority = subject.equals(issuer);
    Instant now = Instant.now();
    try {
      X509v3CertificateBuilder builder =
          new JcaX509v3CertificateBuilder(
                  issuer,
                  new BigInteger(127, new SecureRandom()),
                  Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                  Date.from(now.plus(validity)),
                  subject,
                  publicKey)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
      if (!isAuthority) {
        builder.addExtension(
            Extension.extendedKeyUsage,
            false,
            new ExtendedKeyUsage(
                new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}));
      }
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(
                  new JcaContentSignerBuilder(PemFiles.getSignatureAlgorithm(issuerKey))
                      .build(issuerKey)));
    } catch (IOException | CertificateException | OperatorCreationException e) {
      throw new IllegalStateException("Cannot sign a certificate for " + subject, e);
    }
  }
}
