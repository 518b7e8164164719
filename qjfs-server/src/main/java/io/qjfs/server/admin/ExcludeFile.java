package io.qjfs.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.Json;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Reads {@code storage.exclude-file}: HDFS's list of excluded hosts, or its JSON host file. */
final class ExcludeFile {
  /** Resolves a host name or an address literal. */
  @FunctionalInterface
  interface HostResolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ExcludeFile.class);
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final int MAX_ADDRESS_COUNT = 8192;
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST =
      Pattern.compile("[\\w.-]{1,240}|(?=.*:.*:)[\\p{XDigit}:.]{2,45}");
  private static final Pattern HOST_AND_PORT = Pattern.compile("(?:\\[(.+)]|([^:]+))(?::(\\d+))?");
  private static final String END_KEY = "maintenanceExpireTimeInMS";
  private static final Set<String> JSON_KEYS =
      Set.of("hostName", "port", "adminState", END_KEY, "upgradeDomain");

  private final HostResolver resolver;
  private final Map<String, Long> endMillisByAddress = new HashMap<>();

  private ExcludeFile(HostResolver resolver) {
    this.resolver = resolver;
  }

  /**
   * Returns the {@link NodeRoster.Rule#endMillis} of each excluded name and of its addresses.
   * Blocks.
   */
  static Map<String, Long> readFile(Path file, HostResolver resolver) throws RemoteError {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      checkInput(bytes.length <= MAX_FILE_BYTES, "it exceeds maxBytes=" + MAX_FILE_BYTES);
      var parser = new ExcludeFile(resolver);
      String text = new String(bytes, UTF_8).replace("\uFEFF", "").strip();
      if (text.matches("(?s)(\\{|\\[\\s*[{\\]]).*")) {
        parser.parseJson(text);
      } else {
        Pattern.compile("\\S+")
            .matcher(text.replaceAll("#.*", ""))
            .results()
            .forEach(match -> parser.parseAddress(match.group()));
      }
      return parser.endMillisByAddress;
    } catch (IOException | JacksonException | IllegalArgumentException e) {
      throw new RemoteError(
          ErrorType.IO,
          "Cannot use storage.exclude-file=%s: %s".formatted(file, Failures.describeFailure(e)));
    }
  }

  private void parseAddress(String address) {
    Matcher match = HOST_AND_PORT.matcher(address);
    if (match.matches()) {
      addHost(
          Objects.requireNonNullElse(match.group(1), match.group(2)),
          Objects.requireNonNullElse(match.group(3), "0"),
          NodeRoster.NO_END);
    } else {
      addHost(address, "0", NodeRoster.NO_END);
    }
  }

  /** Accepts an array of objects, or the older sequence of objects. */
  private void parseJson(String text) {
    try (var entries =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .<JsonNode>readValues(text)) {
      entries.forEachRemaining(this::parseEntry);
    }
  }

  private void parseEntry(JsonNode entry) {
    entry.propertyNames().forEach(key -> checkInput(JSON_KEYS.contains(key), "unknown key=" + key));
    String host = getText(entry, "hostName", "");
    String port = getText(entry, "port", "0");
    String state = getText(entry, "adminState", "NORMAL");
    checkInput(!host.isEmpty(), "hostName is missing in entry=" + entry);
    if (state.equals("IN_MAINTENANCE")) {
      String endMillis = getText(entry, END_KEY, "");
      checkInput(
          endMillis.matches("[1-9]\\d*"),
          "expected a positive " + END_KEY + " for hostName=" + host);
      addHost(host, port, Long.parseLong(endMillis));
    } else if (state.equals("DECOMMISSIONED")) {
      addHost(host, port, NodeRoster.NO_END);
    } else {
      checkInput(
          state.equals("NORMAL"),
          "expected NORMAL, DECOMMISSIONED or IN_MAINTENANCE, not adminState=" + state);
    }
  }

  private void addHost(String host, String port, long endMillis) {
    checkInput(HOST.matcher(host).matches(), "invalid host=" + host);
    checkInput(
        port.matches("\\d{1,5}") && Integer.parseInt(port) <= MAX_PORT, "invalid port=" + port);
    List<String> names = new ArrayList<>(List.of(host));
    try {
      Arrays.stream(resolver.resolveHost(host))
          .map(InetAddress::getHostAddress)
          .forEach(names::add);
    } catch (UnknownHostException _) {
      LOG.warn("An excluded host does not resolve, and matches only by name: host={}", host);
    }
    for (String name : names) {
      String address = NodeRoster.formatAddress(name, Integer.parseInt(port));
      Long previous = endMillisByAddress.put(address, endMillis);
      checkInput(
          previous == null || previous == endMillis, "conflicting entries for address=" + address);
    }
    checkInput(
        endMillisByAddress.size() <= MAX_ADDRESS_COUNT,
        "it excludes too many names and addresses: limit=" + MAX_ADDRESS_COUNT);
  }

  private static String getText(JsonNode entry, String key, String defaultText) {
    return entry.hasNonNull(key) ? entry.get(key).asString() : defaultText;
  }

  private static void checkInput(boolean isValid, String message) {
    if (!isValid) {
      throw new IllegalArgumentException(message);
    }
  }
}
