package io.qjfs.server.warmup;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TokenWarmUpTest {
  /** One AES-128 key of zeros for qjfs/host@REALM. */
  private static final String KEYTAB =
      "050200000032000200055245414c4d0004716a66730004686f737400000001000000000100110010"
          + "00".repeat(16);

  @Test
  void scratchStoreAcceptsTheToken(@TempDir Path directory) throws IOException {
    Path keytab = Files.write(directory.resolve("keytab"), HexFormat.of().parseHex(KEYTAB));
    assertThatNoException()
        .isThrownBy(() -> TokenWarmUp.runHandshakes("qjfs/host@REALM", keytab, 3));
  }
}
