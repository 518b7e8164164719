package io.qjfs.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.protocol.wire.RemoteError;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrincipalMapperTest {
  private static final PrincipalMapper MAPPER =
      PrincipalMapper.parseRules(
          List.of(
              "RULE:[2:$1@$0]((nn|dn)@EXAMPLE\\.COM)s/.*/hdfs/",
              "RULE:[1:$1@$0](.*@CORP)s/(.*)@CORP/corp_$1//L",
              "RULE:[2:$1-$2-$0](.*-LAB)s/-/_/g",
              "RULE:[1:$1@$0](.*@UNCHANGED)",
              "DEFAULT"),
          "EXAMPLE.COM");

  @ParameterizedTest
  @CsvSource({
    "dn/host@EXAMPLE.COM,hdfs",
    "Bob@CORP,corp_bob",
    "a/b@LAB,a_b_LAB",
    "alice@EXAMPLE.COM,alice",
    "yarn/host@EXAMPLE.COM,yarn",
    "carol,carol"
  })
  void appliesTheFirstMatchingRule(String principal, String expected) throws RemoteError {
    assertThat(MAPPER.getShortName(principal)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alice@OTHER",
        "a@UNCHANGED",
        "a/b/c@EXAMPLE.COM",
        "a@b@EXAMPLE.COM",
        "@EXAMPLE.COM"
      })
  void refusesUnmappedPrincipals(String principal) {
    assertThatThrownBy(() -> MAPPER.getShortName(principal)).isInstanceOf(RemoteError.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"default", "RULE:[1:$2]", "RULE:[1:$]", "RULE:[1:$1]([)", "RULE:[1:$1]s/a/$1/"})
  void namesInvalidRules(String rule) {
    assertThatThrownBy(() -> PrincipalMapper.parseRules(List.of(rule), "EXAMPLE.COM"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(rule);
  }
}
