package io.qjfs.cli.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The properties of a {@code core-site.xml} and an {@code hdfs-site.xml}. */
public record HadoopSiteFiles(Map<String, String> core, Map<String, String> hdfs) {
  public static final List<String> FILE_NAMES = List.of("core-site.xml", "hdfs-site.xml");

  public void writeFiles(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    writeIfChanged(outputDirectory.resolve(FILE_NAMES.getFirst()), formatXml(core));
    writeIfChanged(outputDirectory.resolve(FILE_NAMES.getLast()), formatXml(hdfs));
  }

  /** A process may be reading the file. */
  private static void writeIfChanged(Path file, String text) throws IOException {
    byte[] content = text.getBytes(UTF_8);
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
      Files.write(file, content);
    }
  }

  private static String formatXml(Map<String, String> properties) {
    StringBuilder xml =
        new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<configuration>\n");
    properties.forEach(
        (name, value) ->
            xml.append(
                "  <property><name>%s</name><value>%s</value></property>\n"
                    .formatted(name, value.replace("&", "&amp;").replace("<", "&lt;"))));
    return xml.append("</configuration>\n").toString();
  }
}
