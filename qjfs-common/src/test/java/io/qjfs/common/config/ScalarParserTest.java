package io.qjfs.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ScalarParserTest {
  static Stream<Class<?>> listConfigurationTypes() {
    return listScalarTypes(ClusterConfig.class).distinct();
  }

  private static Stream<Class<?>> listScalarTypes(Type type) {
    if (type instanceof ParameterizedType container) {
      return Stream.of(container.getActualTypeArguments())
          .flatMap(ScalarParserTest::listScalarTypes);
    }
    Class<?> valueClass = (Class<?>) type;
    return valueClass.isRecord()
        ? Stream.of(valueClass.getRecordComponents())
            .map(RecordComponent::getGenericType)
            .flatMap(ScalarParserTest::listScalarTypes)
        : Stream.of(valueClass);
  }

  @ParameterizedTest
  @MethodSource("listConfigurationTypes")
  void parsesOrRejectsTextForEveryKey(Class<?> type) {
    Throwable error = catchThrowable(() -> new ScalarParser(Path.of("")).parseValue(type, "true"));
    if (error != null) {
      assertThat(error).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
