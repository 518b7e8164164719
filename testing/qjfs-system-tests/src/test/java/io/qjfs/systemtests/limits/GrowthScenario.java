package io.qjfs.systemtests.limits;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A way to use as much of a server's memory as possible with one method.
 *
 * @param step repeated below new paths until the server refuses a call
 */
record GrowthScenario(String method, Step step) {
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_IDENTIFIER_BYTES = 1024;
  private static final int MAX_REPLICATION = 512;

  /** Open files that each have a large extended attribute, which the heap holds. */
  static final GrowthScenario OPEN_FILES =
      new GrowthScenario(
          "setXAttr",
          (client, path, random) -> {
            client.createFile(path, 1);
            addXattr(client, path, random);
          });

  /** Directories that only snapshots of their parent retain. */
  static final GrowthScenario SNAPSHOTS =
      new GrowthScenario(
          "createSnapshot",
          (client, path, random) -> {
            client.makeDirectory(path);
            for (int count = 0; count < 8; count++) {
              addXattr(client, path, random);
            }
            int slashIndex = path.lastIndexOf('/');
            client.callMethod(
                "createSnapshot",
                "snapshotRoot: '%s' snapshotName: '%s'",
                path.substring(0, slashIndex),
                path.substring(slashIndex + 1));
            client.callMethod("delete", "src: '%s' recursive: true", path);
          });

  static final List<GrowthScenario> OTHERS =
      List.of(
          new GrowthScenario(
              "mkdirs",
              (client, path, random) ->
                  client.makeDirectory(
                      Stream.generate(() -> generateText(random, MAX_NAME_BYTES))
                          .limit(30)
                          .collect(joining("/", path + "/", "")))),
          new GrowthScenario("create", (client, path, _) -> client.createFile(path, 1)),
          new GrowthScenario(
              "addBlock",
              (client, path, _) -> {
                client.createFile(path, MAX_REPLICATION);
                client.addBlocks(path, 50);
              }),
          new GrowthScenario(
              "setReplication",
              (client, path, _) -> {
                client.writeFile(path, 1, 20);
                client.callMethod(
                    "setReplication", "src: '%s' replication: %d", path, MAX_REPLICATION);
              }),
          new GrowthScenario(
              "concat",
              (client, path, _) -> {
                client.writeFile(path, MAX_REPLICATION, 0);
                client.writeFile(path + ".source", 1, 20);
                client.callMethod("concat", "trg: '%s' srcs: '%s.source'", path, path);
              }),
          new GrowthScenario(
              "append",
              (client, path, random) -> {
                client.writeFile(path, 1, 0);
                String holder = generateText(random, MAX_IDENTIFIER_BYTES);
                client.callMethod("append", "src: '%s' clientName: '%s'", path, holder);
              }),
          new GrowthScenario(
              "setXAttr",
              (client, path, random) -> {
                client.makeDirectory(path);
                for (int count = 0; count < 8; count++) {
                  addXattr(client, path, random);
                }
              }),
          createAclScenario("setAcl"),
          createAclScenario("modifyAclEntries"));

  @FunctionalInterface
  interface Step {
    void runStep(RawClient client, String path, Random random) throws IOException;
  }

  private static GrowthScenario createAclScenario(String method) {
    return new GrowthScenario(
        method,
        (client, path, random) -> {
          Stream<String> namedEntries =
              Stream.generate(() -> generateText(random, MAX_IDENTIFIER_BYTES))
                  .limit(28)
                  .map(name -> "USER name: '" + name + "'");
          String entries =
              Stream.concat(Stream.of("USER", "GROUP", "OTHER"), namedEntries)
                  .map(
                      entry ->
                          "aclSpec { type: " + entry + " scope: ACCESS permissions: PERM_ALL }")
                  .collect(joining());
          client.makeDirectory(path);
          client.callMethod(method, "src: '%s' %s", path, entries);
        });
  }

  private static void addXattr(RawClient client, String path, Random random) throws IOException {
    client.callMethod(
        "setXAttr",
        "src: '%s' xAttr { namespace: USER name: '%s' value: '%s' } flag: 1",
        path,
        generateText(random, 20),
        generateText(random, 16_000));
  }

  /** Avoids hexadecimal digits, so that no name template shortens the text. */
  private static String generateText(Random random, int length) {
    return new String(random.ints(length, 'g', 'z').toArray(), 0, length);
  }
}
