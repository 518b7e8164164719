package io.qjfs.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Functions of the C library, under their C names. Each returns -1 on failure. */
public final class Libc {
  private static final Linker.Option VARIADIC = Linker.Option.firstVariadicArg(2);
  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), VARIADIC);
  private static final MethodHandle FCNTL =
      linkFunction(
          "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), VARIADIC);
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle FALLOCATE =
      linkFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private static final MethodHandle FTRUNCATE =
      linkFunction("ftruncate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle FLOCK =
      linkFunction("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private Libc() {}

  public static int open(Path file, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return invokeFunction(OPEN, arena.allocateFrom(file.toString()), flags);
    }
  }

  public static int fcntl(int descriptor, int command, int argument) {
    return invokeFunction(FCNTL, descriptor, command, argument);
  }

  public static int close(int descriptor) {
    return invokeFunction(CLOSE, descriptor);
  }

  public static int fallocate(int descriptor, int mode, long offset, long length) {
    return invokeFunction(FALLOCATE, descriptor, mode, offset, length);
  }

  public static int ftruncate(int descriptor, long length) {
    return invokeFunction(FTRUNCATE, descriptor, length);
  }

  public static int flock(int descriptor, int operation) {
    return invokeFunction(FLOCK, descriptor, operation);
  }

  public static int memfdCreate(String name, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      return invokeFunction(
          linkFunction("memfd_create", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)),
          arena.allocateFrom(name),
          flags);
    }
  }

  /** Returns free malloc memory to the operating system. Does nothing without glibc. */
  public static void mallocTrim() {
    if (Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()) {
      invokeFunction(linkFunction("malloc_trim", FunctionDescriptor.of(JAVA_INT, JAVA_LONG)), 0L);
    }
  }

  /** Returns a handle for any function of the C library. */
  @SuppressWarnings("restricted")
  public static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static int invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("Native call failed: " + function, e);
    }
  }
}
