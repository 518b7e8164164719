package io.qjfs.common.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.util.NetUtil;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Present;
import org.snakeyaml.engine.v2.api.lowlevel.Serialize;
import org.snakeyaml.engine.v2.nodes.MappingNode;

/**
 * The configuration file, which is the same on every machine. To add a key or a section, add a
 * record component (see {@link Default}). Relative paths resolve against the file's directory.
 *
 * @param clusterId identifies the cluster in data directories, certificates and connections
 * @param nameservice the authority of the {@code hdfs://} URI that clients use
 */
public record ClusterConfig(
    String clusterId,
    @Default("qjfs") String nameservice,
    List<NamespaceServerConfig> namespaceServers,
    @Reloadable List<JournalServerConfig> journalServers,
    @Reloadable TlsConfig tls,
    SecurityConfig security,
    AuditConfig audit,
    JournalConfig journal,
    StorageConfig storage,
    CheckpointConfig checkpoint,
    ResourceConfig resources,
    NamespaceConfig namespace) {

  /** The name of the certificate that command line tools present. */
  public static final String ADMIN_NAME = "admin";

  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9-]{0,62}");

  public ClusterConfig {
    checkIdentifier("cluster-id", clusterId);
    checkIdentifier("nameservice", nameservice);
    if (namespaceServers.isEmpty()) {
      throw new InvalidValueException("namespace-servers", "expected at least one server");
    }
    if (journalServers.isEmpty()) {
      throw new InvalidValueException("journal-servers", "expected at least one server");
    }
    Map<String, String> owners =
        new HashMap<>(
            Map.of(
                "ID " + ADMIN_NAME,
                "the administrator's certificate",
                "ID ca",
                "the certificate authority"));
    namespaceServers.forEach(server -> checkServer("namespace-servers", server, owners));
    journalServers.forEach(server -> checkServer("journal-servers", server, owners));
    namespaceServers.forEach(server -> checkServiceAddress(server, owners));
    for (String name : tls.subjects().keySet()) {
      if (name.equals("ca") || !owners.containsKey("ID " + name)) {
        throw new InvalidValueException(
            "tls.subjects." + name, "expected a server ID or " + ADMIN_NAME);
      }
    }
  }

  /** Reads {@code file}, or throws a {@link ConfigException} that names the key and the line. */
  public static ClusterConfig load(Path file) {
    return load(file, List.of());
  }

  /** Reads {@code file} with overrides such as {@code journal-servers.jn1.journal-port=9000}. */
  public static ClusterConfig load(Path file, List<String> overrides) {
    return parseFile(file, ConfigDocument.readBytes(file), overrides);
  }

  static ClusterConfig parseFile(Path file, byte[] content, List<String> overrides) {
    MappingNode root = ConfigDocument.parseMapping(file.toString(), content);
    overrides.forEach(override -> ConfigDocument.applyOverride(root, override));
    return new ConfigBinder(requireNonNull(file.toAbsolutePath().getParent()))
        .bindRecord(ClusterConfig.class, root, "");
  }

  /** Parses {@code yaml} as if it were a file in {@code baseDirectory}. */
  public static ClusterConfig parse(String yaml, Path baseDirectory) {
    return new ConfigBinder(baseDirectory)
        .bindRecord(
            ClusterConfig.class,
            ConfigDocument.parseMapping("configuration", yaml.getBytes(UTF_8)),
            "");
  }

  /** Returns {@code yaml} with {@code overrides} applied. Comments are not retained. */
  public static String applyOverrides(String yaml, List<String> overrides) {
    MappingNode root = ConfigDocument.parseMapping("configuration", yaml.getBytes(UTF_8));
    overrides.forEach(override -> ConfigDocument.applyOverride(root, override));
    new ConfigBinder(Path.of("")).bindRecord(ClusterConfig.class, root, "");
    return formatYaml(root);
  }

  /** Returns {@code yaml} without {@code keys}, such as {@code audit.enabled}, and its comments. */
  public static String removeKeys(String yaml, List<String> keys) {
    MappingNode root = ConfigDocument.parseMapping("configuration", yaml.getBytes(UTF_8));
    keys.forEach(key -> ConfigDocument.removeKey(root, key));
    return formatYaml(root);
  }

  private static String formatYaml(MappingNode root) {
    DumpSettings settings = DumpSettings.builder().build();
    return new Present(settings)
        .emitToString(new Serialize(settings).serializeOne(root).iterator());
  }

  /** Returns a section in which every key has its default. */
  public static <T extends Record> T createDefaultSection(Class<T> sectionType) {
    return new ConfigBinder(Path.of(""))
        .bindRecord(sectionType, ConfigDocument.parseMapping("defaults", "{}".getBytes(UTF_8)), "");
  }

  /** Returns the namespace servers followed by the journal servers. */
  public List<ServerConfig> getServers() {
    return Stream.<ServerConfig>concat(namespaceServers.stream(), journalServers.stream()).toList();
  }

  /** Returns the configured servers, of which the journal's members are a subset. */
  public List<String> getJournalServerIds() {
    return journalServers.stream().map(JournalServerConfig::id).toList();
  }

  /** Throws unless the journal servers suit a new cluster, all of whose servers are members. */
  public void checkNewJournal() {
    if (journalServers.size() % 2 == 0) {
      throw new ConfigException(
          "journal-servers: expected an odd number of servers for a new cluster, found "
              + journalServers.size());
    }
  }

  /** Returns the names that need a certificate: every server ID and {@link #ADMIN_NAME}. */
  public List<String> getIdentityNames() {
    return Stream.concat(getServers().stream().map(ServerConfig::id), Stream.of(ADMIN_NAME))
        .toList();
  }

  public ServerConfig getServer(String id) {
    return findServer(getServers(), id, "server");
  }

  public NamespaceServerConfig getNamespaceServer(String id) {
    return findServer(namespaceServers, id, "namespace server");
  }

  public JournalServerConfig getJournalServer(String id) {
    return findServer(journalServers, id, "journal server");
  }

  private static <T extends ServerConfig> T findServer(List<T> servers, String id, String role) {
    return servers.stream()
        .filter(server -> server.id().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "No %s has the ID '%s'; the configuration lists %s"
                        .formatted(role, id, servers.stream().map(ServerConfig::id).toList())));
  }

  private static void checkIdentifier(String key, String value) {
    if (!IDENTIFIER.matcher(value).matches()) {
      throw new InvalidValueException(
          key,
          "invalid value '%s': expected up to 63 letters, digits and hyphens".formatted(value));
    }
  }

  private static void checkHost(String key, String host) {
    if (!host.matches("[A-Za-z0-9._:-]+")) {
      throw new InvalidValueException(
          key, "invalid value '%s': expected a host name or an IP address".formatted(host));
    }
  }

  private static void checkServiceAddress(
      NamespaceServerConfig server, Map<String, String> owners) {
    if (server.serviceAddress().isEmpty()) {
      return;
    }
    String address = server.serviceAddress().get();
    String key = "namespace-servers." + server.id() + ".service-address";
    if (!NetUtil.isValidIpV4Address(address)) {
      throw new InvalidValueException(
          key, "invalid value '%s': expected an IPv4 address".formatted(address));
    }
    String owner = owners.putIfAbsent("host " + address, server.id());
    if (owner != null) {
      throw new InvalidValueException(key, address + " is already used by " + owner);
    }
    if (server.bindHost().filter(Set.of("0.0.0.0", "::")::contains).isEmpty()) {
      throw new InvalidValueException(key, "needs a bind-host of 0.0.0.0 or ::");
    }
  }

  private static void checkServer(String listKey, ServerConfig server, Map<String, String> owners) {
    String prefix = listKey + "." + server.id() + ".";
    checkIdentifier(prefix + "id", server.id());
    checkHost(prefix + "host", server.host());
    server.bindHost().ifPresent(host -> checkHost(prefix + "bind-host", host));
    owners.putIfAbsent("host " + server.host(), server.id());
    Map<String, String> resources = new LinkedHashMap<>();
    resources.put("id", "ID " + server.id());
    server
        .getPorts()
        .forEach((key, port) -> resources.put(key, "port %d on %s".formatted(port, server.host())));
    resources.put("data-directory", "%s on %s".formatted(server.dataDirectory(), server.host()));
    resources.forEach(
        (key, resource) -> {
          String owner = owners.putIfAbsent(resource, server.id());
          if (owner != null) {
            throw new InvalidValueException(
                prefix + key, resource + " is already used by " + owner);
          }
        });
  }
}
