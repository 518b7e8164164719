package io.qjfs.protocol.auth;

import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.function.Function;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslServerFactory;

/**
 * Finds the JDK's SASL factories, which callers keep. The create methods of {@link Sasl} scan every
 * property of every security provider on each call, which costs more than the whole handshake.
 */
public final class SaslFactories {
  private SaslFactories() {}

  static SaslServerFactory findServerFactory(String mechanism) {
    return findFactory(
        Sasl.getSaslServerFactories(), factory -> factory.getMechanismNames(null), mechanism);
  }

  public static SaslClientFactory findClientFactory(String mechanism) {
    return findFactory(
        Sasl.getSaslClientFactories(), factory -> factory.getMechanismNames(null), mechanism);
  }

  private static <T> T findFactory(
      Enumeration<T> factories, Function<T, String[]> getMechanisms, String mechanism) {
    return Collections.list(factories).stream()
        .filter(factory -> List.of(getMechanisms.apply(factory)).contains(mechanism))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("The JDK lacks SASL mechanism=" + mechanism));
  }
}
