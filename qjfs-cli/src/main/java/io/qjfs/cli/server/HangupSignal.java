package io.qjfs.cli.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.qjfs.common.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Semaphore;

/** Receives SIGHUP, which would otherwise end the JVM. */
final class HangupSignal {
  private static final int SIGHUP = 1;

  private final Semaphore arrivals = new Semaphore(0);

  /** Uses reflection, because the compiler's warning about sun.misc cannot be suppressed. */
  HangupSignal() {
    try {
      // The launcher ignores the signal during the start, and the JVM handles no ignored signal.
      Libc.linkFunction("signal", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS))
          .invoke(SIGHUP, Linker.nativeLinker().defaultLookup().findOrThrow("getpid"));
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      var release =
          MethodHandles.lookup().bind(arrivals, "release", MethodType.methodType(void.class));
      signalType
          .getMethod("handle", signalType, handlerType)
          .invoke(
              null,
              signalType.getConstructor(String.class).newInstance("HUP"),
              MethodHandleProxies.asInterfaceInstance(
                  handlerType, MethodHandles.dropArguments(release, 0, signalType)));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot handle SIGHUP", e);
    }
  }

  /** Returns once at least one signal has arrived since the last return. */
  void waitForSignal() throws InterruptedException {
    arrivals.acquire();
    arrivals.drainPermits();
  }
}
