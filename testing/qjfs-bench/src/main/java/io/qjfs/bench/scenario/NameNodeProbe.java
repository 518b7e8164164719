package io.qjfs.bench.scenario;

import io.qjfs.harness.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the JMX servlet and the log of the NameNodes that testing/peer/hdfs-cluster starts. */
record NameNodeProbe(ClusterStatus topology) implements ServerProbe {
  private static final String TXID_ATTRIBUTE = "JournalTransactionInfo";
  private static final String LOG_TIME_PATTERN = "yyyy-MM-dd HH:mm:ss,SSS";
  private static final int TIMEOUT_MILLIS = 60_000;

  @Override
  public long getAppliedTxid(String id) throws IOException {
    return readTxid(id, "LastAppliedOrWrittenTxId");
  }

  @Override
  public long getCheckpointTxid(String id) throws IOException {
    return readTxid(id, "MostRecentCheckpointTxId");
  }

  private long readTxid(String id, String key) throws IOException {
    String uri =
        "http://%s/jmx?get=Hadoop:service=NameNode,name=NameNodeInfo::%s"
            .formatted(
                topology.getNode(id).json().required("http_address").asString(), TXID_ATTRIBUTE);
    URLConnection connection = URI.create(uri).toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try (InputStream input = connection.getInputStream()) {
      JsonNode bean = JsonMapper.shared().readTree(input).required("beans").required(0);
      JsonNode info = JsonMapper.shared().readTree(bean.required(TXID_ATTRIBUTE).asString());
      return Long.parseLong(info.required(key).asString());
    }
  }

  @Override
  public long getOffHeapBytes(String id) {
    return 0;
  }

  @Override
  public Duration parseLoadDuration(String log) {
    return Duration.between(
        findLastTime(log, "Planning to load image"), findLastTime(log, "Loaded image for txid"));
  }

  private static LocalDateTime findLastTime(String log, String message) {
    String line = log.lines().filter(text -> text.contains(message)).toList().getLast();
    return LocalDateTime.parse(
        line.substring(0, LOG_TIME_PATTERN.length()),
        DateTimeFormatter.ofPattern(LOG_TIME_PATTERN, Locale.ROOT));
  }
}
