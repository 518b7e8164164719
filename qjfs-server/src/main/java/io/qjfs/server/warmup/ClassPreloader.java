package io.qjfs.server.warmup;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads classes before the compiler runs. Compiled code treats a branch that names an unloaded
 * class as unreachable, and an interface with one loaded implementation as that class. Both
 * assumptions would fail during a takeover, and send the request path back to the interpreter.
 */
final class ClassPreloader {
  private static final String SUFFIX = ".class";

  private ClassPreloader() {}

  /** Loads, but does not initialize, every class in the jar of {@code member}, if it has one. */
  static void loadModule(Class<?> member) throws IOException {
    try {
      Path jarFile = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isRegularFile(jarFile)) {
        loadClasses(jarFile, member.getClassLoader());
      }
    } catch (URISyntaxException | ClassNotFoundException e) {
      throw new IOException("Cannot load the module of " + member, e);
    }
  }

  private static void loadClasses(Path jarFile, ClassLoader loader)
      throws IOException, ClassNotFoundException {
    try (ZipFile jar = new ZipFile(jarFile.toFile())) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        String path = entry.getName();
        if (path.endsWith(SUFFIX)) {
          Class.forName(
              path.substring(0, path.length() - SUFFIX.length()).replace('/', '.'), false, loader);
        }
      }
    }
  }
}
