package io.qjfs.common;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Replaces {@code @Test} on a test that asserts the correct behavior for a known issue of the
 * README or the manual. The build fails if the test passes, or fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** A substring of the failing assertion's message, such as its AssertJ description. */
  String value();

  /** Inverts the result of the test method. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> method,
        ExtensionContext context)
        throws Throwable {
      requireFailure(
          invocation, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
    }

    static void requireFailure(Invocation<Void> invocation, String reason) throws Throwable {
      try {
        invocation.proceed();
      } catch (AssertionError e) {
        if (String.valueOf(e.getMessage()).contains(reason)) {
          return;
        }
        throw e;
      }
      throw new AssertionError(
          "The test passed; remove @ExpectedFailure and the README's known issue: reason="
              + reason);
    }
  }
}
