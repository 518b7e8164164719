package io.qjfs.systemtests;

import io.qjfs.harness.CompletedSteps;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ProgressTimeout}. */
final class ProgressTimeoutInterceptor implements InvocationInterceptor {
  private static final int CHECKS_PER_TIMEOUT = 10;

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    int seconds = context.getRequiredTestClass().getAnnotation(ProgressTimeout.class).seconds();
    runWhileProgressing(invocation, Duration.ofSeconds(seconds), CompletedSteps::getCount);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  /** Interrupts {@code invocation} and fails if {@code stepCount} is constant for the timeout. */
  static void runWhileProgressing(
      Invocation<Void> invocation, Duration timeout, LongSupplier stepCount) throws Throwable {
    Thread testThread = Thread.currentThread();
    var hasExpired = new AtomicBoolean();
    Thread monitor =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    waitForStall(timeout, stepCount);
                    hasExpired.set(true);
                    testThread.interrupt();
                  } catch (InterruptedException _) {
                    // The test has ended.
                  }
                });
    Throwable failure = null;
    try {
      invocation.proceed();
    } catch (Throwable e) {
      failure = e;
    }
    monitor.interrupt();
    if (hasExpired.get()) {
      var _ = Thread.interrupted();
      throw new AssertionError("No step has completed: timeout=" + timeout, failure);
    }
    if (failure != null) {
      throw failure;
    }
  }

  private static void waitForStall(Duration timeout, LongSupplier stepCount)
      throws InterruptedException {
    long previousCount = stepCount.getAsLong();
    int idleCheckCount = 0;
    while (idleCheckCount < CHECKS_PER_TIMEOUT) {
      Thread.sleep(timeout.dividedBy(CHECKS_PER_TIMEOUT));
      long count = stepCount.getAsLong();
      idleCheckCount = count == previousCount ? idleCheckCount + 1 : 0;
      previousCount = count;
    }
  }
}
