package io.qjfs.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExcludeFileTest {
  @TempDir private Path directory;

  private Map<String, Long> readText(String text) throws IOException, RemoteError {
    return ExcludeFile.readFile(
        Files.writeString(directory.resolve("exclude"), text),
        host -> {
          if (!host.equals("alias")) {
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {InetAddress.ofLiteral("10.0.0.9")};
        });
  }

  @Test
  void readsHostsWithCommentsAndAnyLineEnding() throws Exception {
    assertThat(readText("\uFEFF[::1]:5 # comment\r\n\r\nHost1 10.0.0.2:9866\r\nalias\r\n"))
        .containsOnlyKeys("::1:5", "host1:0", "10.0.0.2:9866", "alias:0", "10.0.0.9:0")
        .containsEntry("host1:0", NodeRoster.NO_END);
    assertThat(readText("")).isEmpty();
    assertThat(readText("[ ]")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[%s,%s,\n%s]", "%s\n%s\n%s"})
  void readsBothJsonLayouts(String layout) throws Exception {
    String text =
        layout.formatted(
            "{'hostName': 'a', 'upgradeDomain': null}",
            "{'hostName': 'b', 'port': 7, 'adminState': 'DECOMMISSIONED'}",
            "{'hostName': 'c', 'adminState': 'IN_MAINTENANCE', 'maintenanceExpireTimeInMS': 99}");
    assertThat(readText(text.replace('\'', '"')))
        .isEqualTo(Map.of("b:7", NodeRoster.NO_END, "c:0", 99L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a:99999 | port=99999
          a:b | host=a:b
          <hosts> | host=<hosts>
          [{"hostname": "a"}] | key=hostname
          [{"hostName": "a", "adminState": "OFF"}] | adminState=OFF
          [{"hostName": "a", "adminState": "IN_MAINTENANCE"}] | maintenanceExpireTimeInMS
          [{"hostName": "a"}, | storage.exclude-file
          """)
  void namesInvalidInput(String text, String expectedMessage) {
    assertThatThrownBy(() -> readText(text))
        .isInstanceOf(RemoteError.class)
        .hasMessageContaining(expectedMessage);
  }
}
