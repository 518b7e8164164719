package io.qjfs.storagesim;

import io.qjfs.protocol.client.RpcTimeouts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** What the simulator takes from the files of {@code qjfs data-node-config}. */
record DataNodeSettings(
    List<InetSocketAddress> namespaceServers, Duration heartbeatInterval, RpcTimeouts timeouts) {
  static DataNodeSettings readFiles(Path directory) throws IOException {
    Map<String, String> properties = new HashMap<>();
    readProperties(directory.resolve("core-site.xml"), properties);
    readProperties(directory.resolve("hdfs-site.xml"), properties);
    String nameservice = getValue(properties, "dfs.nameservices", "[^,]+");
    String addressPrefix = "dfs.namenode.servicerpc-address." + nameservice + ".";
    // The simulator always sends pings, so it would hide the effect of disabling them.
    getValue(properties, "ipc.client.ping", "true");
    return new DataNodeSettings(
        Stream.of(getValue(properties, "dfs.ha.namenodes." + nameservice, ".+").split(","))
            .map(id -> getValue(properties, addressPrefix + id.strip(), ".+:[0-9]+"))
            .map(new AddressConverter()::convert)
            .toList(),
        Duration.ofMillis(getMillis(properties, "dfs.heartbeat.interval", "ms")),
        new RpcTimeouts(
            getMillis(properties, "ipc.client.connect.timeout", ""),
            getMillis(properties, "ipc.ping.interval", ""),
            getMillis(properties, "ipc.client.rpc-timeout.ms", "")));
  }

  private static int getMillis(Map<String, String> properties, String key, String unit) {
    return Integer.parseInt(getValue(properties, key, "[0-9]{1,9}" + unit).replace(unit, ""));
  }

  private static String getValue(Map<String, String> properties, String key, String pattern) {
    String value = properties.getOrDefault(key, "");
    if (!value.matches(pattern)) {
      throw new IllegalArgumentException(
          "--data-node-config: %s='%s' does not match %s; use the files of 'qjfs data-node-config'"
              .formatted(key, value, pattern));
    }
    return value;
  }

  private static void readProperties(Path file, Map<String, String> properties) throws IOException {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      NodeList elements =
          factory.newDocumentBuilder().parse(file.toFile()).getElementsByTagName("property");
      for (int index = 0; index < elements.getLength(); index++) {
        Element property = (Element) elements.item(index);
        properties.put(getChildText(property, "name"), getChildText(property, "value"));
      }
    } catch (ParserConfigurationException | SAXException e) {
      throw new IOException("Cannot parse " + file + ": " + e.getMessage(), e);
    }
  }

  private static String getChildText(Element parent, String name) {
    Node child = parent.getElementsByTagName(name).item(0);
    return child == null ? "" : child.getTextContent().strip();
  }
}
