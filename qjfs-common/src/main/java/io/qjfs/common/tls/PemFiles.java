package io.qjfs.common.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.qjfs.common.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and writes certificates and PKCS #8 private keys in PEM form. */
final class PemFiles {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private PemFiles() {}

  static Path getCertificateFile(Path directory, String name) {
    return directory.resolve(name + ".crt");
  }

  static Path getKeyFile(Path directory, String name) {
    return directory.resolve(name + ".key");
  }

  static List<X509Certificate> readCertificates(Path directory, String name) throws IOException {
    Path file = getCertificateFile(directory, name);
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " contains no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException("%s is not a PEM certificate: %s".formatted(file, e.getMessage()), e);
    }
  }

  /** Reads the private key that belongs to {@code certificate}. */
  static PrivateKey readKey(Path directory, String name, X509Certificate certificate)
      throws IOException {
    Path file = getKeyFile(directory, name);
    String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    if (!permissions.endsWith("------")) {
      throw new IOException(
          "Private key %s is accessible to other users (%s); run: chmod 600 %s"
              .formatted(file, permissions, file));
    }
    Matcher matcher = PRIVATE_KEY.matcher(new String(Files.readAllBytes(file), US_ASCII));
    if (!matcher.find()) {
      throw new IOException(
          "%s is not an unencrypted PKCS #8 key; convert it with: openssl pkcs8 -topk8 -nocrypt"
              .formatted(file));
    }
    try {
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
      checkKeyPair(key, certificate.getPublicKey());
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          "%s is not the key of %s: %s"
              .formatted(file, getCertificateFile(directory, name), e.getMessage()),
          e);
    }
  }

  private static void checkKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(getSignatureAlgorithm(privateKey));
    signature.initSign(privateKey);
    signature.update(publicKey.getEncoded());
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    if (!signature.verify(signatureBytes)) {
      throw new InvalidKeyException("the public keys differ");
    }
  }

  static String getSignatureAlgorithm(PrivateKey key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> key.getAlgorithm();
    };
  }

  static void writeKeyAndCertificate(
      Path directory, String name, PrivateKey key, X509Certificate certificate) throws IOException {
    PrivateFiles.createDirectory(directory);
    try {
      writeBlock(getKeyFile(directory, name), "PRIVATE KEY", key.getEncoded());
      writeBlock(getCertificateFile(directory, name), "CERTIFICATE", certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("Cannot encode the certificate of " + name, e);
    }
  }

  private static void writeBlock(Path file, String label, byte[] content) throws IOException {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    PrivateFiles.writeFile(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, base64, label));
  }
}
