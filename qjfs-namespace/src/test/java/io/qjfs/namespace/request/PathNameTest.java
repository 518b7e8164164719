package io.qjfs.namespace.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class PathNameTest {
  @Test
  void parsingAgreesWithStringOperations() throws RemoteError {
    Random random = new Random(1);
    byte[] alphabet = "///..aaaabbbb0:é".getBytes(UTF_8);
    for (int iteration = 0; iteration < 50_000; iteration++) {
      byte[] bytes = new byte[1 + random.nextInt(iteration % 10 == 0 ? 200 : 20)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = index == 0 ? (byte) '/' : alphabet[random.nextInt(alphabet.length)];
      }
      String text = new String(bytes, UTF_8);
      List<String> components = Arrays.stream(text.split("/")).skip(1).toList();
      List<String> expectedNames = components.stream().filter(name -> !name.isEmpty()).toList();

      PathName path = PathName.parse(bytes);

      assertThat(
              IntStream.rangeClosed(1, path.getDepth())
                  .mapToObj(depth -> ByteString.copyFrom(path.getName(depth)))
                  .toList())
          .isEqualTo(expectedNames.stream().map(ByteString::copyFromUtf8).toList());
      if (components.stream().anyMatch(name -> name.matches("\\.{0,2}|.*:.*"))) {
        assertThatThrownBy(path::checkSyntax, text).isInstanceOf(RemoteError.class);
      } else {
        path.checkSyntax();
      }
    }
  }

  @Test
  void lengthLimitCountsCharactersAndDepth() throws RemoteError {
    parsePath("/" + "é".repeat(7999)).checkLength();
    parsePath("/a".repeat(1000)).checkLength();
    assertThatThrownBy(parsePath("/" + "a".repeat(8000))::checkLength)
        .hasMessageContaining("too long");
    assertThatThrownBy(parsePath("/a".repeat(1001))::checkLength).hasMessageContaining("too long");
  }

  @Test
  void prefixEndsAtComponentBoundary() throws RemoteError {
    assertThat(parsePath("/a/b").startsWith(parsePath("/a"))).isTrue();
    assertThat(parsePath("/ab").startsWith(parsePath("/a"))).isFalse();
  }

  private static PathName parsePath(String path) throws RemoteError {
    return PathName.parse(path.getBytes(UTF_8));
  }
}
