package io.qjfs.systemtests;

import io.qjfs.harness.CompletedSteps;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Fails a test of the class once {@link CompletedSteps} has not advanced for {@code seconds}. It
 * replaces {@code @Timeout} for tests of many steps, whose total time depends on the machine.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ProgressTimeoutInterceptor.class)
public @interface ProgressTimeout {
  int seconds();
}
