package io.qjfs.systemtests.compatibility;

import static io.qjfs.systemtests.compatibility.ComparedSystem.SUPERUSER;
import static io.qjfs.systemtests.compatibility.OperationGenerator.STORABLE_POLICY;

import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.io.IOUtils;

/** Mixes policy calls and erasure-coded files into the ordinary operations. */
final class StripedOperationGenerator {
  static final List<String> BUILT_IN_POLICIES =
      List.of(
          "RS-6-3-1024k", "RS-3-2-1024k", "RS-LEGACY-6-3-1024k", STORABLE_POLICY, "RS-10-4-1024k");
  private static final List<String> UNUSUAL_POLICIES =
      Arrays.asList(null, "", "replication", "xor-2-1-1024k", "RS-6-3-64k");
  private static final int CELL_SIZE = 1 << 20;

  private final OperationGenerator generator;
  private final Random random;

  StripedOperationGenerator(long seed) {
    generator = new OperationGenerator(seed);
    random = generator.random;
  }

  Operation generateOperation(List<TreeEntry> currentTree) {
    return Stream.generate(() -> generateCandidate(currentTree))
        .filter(operation -> !OperationGenerator.usesRootQuota(operation))
        .findFirst()
        .orElseThrow();
  }

  private Operation generateCandidate(List<TreeEntry> tree) {
    generator.setTree(tree);
    Operation operation =
        switch (random.nextInt(20)) {
          case 0, 1 ->
              generator.createCall(
                  "setErasureCodingPolicy",
                  random.nextInt(4) == 0
                      ? generator.generatePath()
                      : generator.choosePath(TreeEntry::isDirectory),
                  generatePolicyName());
          case 2, 3 -> generatePolicyCall();
          case 4, 5, 6 -> generateCreate();
          case 7, 8, 9, 10 -> generator.generateFileOperation(generator.generateFilePath());
          case 11 ->
              generator.createCall(
                  "setQuota",
                  generator.generatePath(),
                  -1L,
                  random.nextLong(20L * CELL_SIZE),
                  null);
          default -> generator.generateOperation(tree);
        };
    return random.nextBoolean() ? operation : operation.withUser(SUPERUSER);
  }

  private Operation generatePolicyCall() {
    String name = String.valueOf(generatePolicyName());
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> generator.createCall("unsetErasureCodingPolicy", generator.generatePath());
      case 3, 4 -> generator.createCall("enableErasureCodingPolicy", name);
      case 5 -> generator.createCall("disableErasureCodingPolicy", name);
      case 6 -> generator.createCall("removeErasureCodingPolicy", name);
      case 7 -> generator.createCall("getErasureCodingPolicies");
      case 8 -> generator.createCall("getErasureCodingCodecs");
      case 9 ->
          generator.createCall(
              "getECTopologyResultForPolicies",
              (Object) (random.nextBoolean() ? new String[0] : new String[] {name}));
      default -> generator.createCall("getErasureCodingPolicy", generator.generatePath());
    };
  }

  private String generatePolicyName() {
    return switch (random.nextInt(5)) {
      case 0 -> generator.chooseValue(UNUSUAL_POLICIES);
      case 1 -> generator.chooseValue(BUILT_IN_POLICIES);
      default -> STORABLE_POLICY;
    };
  }

  /** Lengths are at and around the boundaries of cells, stripes and block groups. */
  private Operation generateCreate() {
    String path = generator.generateNewPath();
    String policy = random.nextBoolean() ? null : generatePolicyName();
    var flags = EnumSet.of(CreateFlag.CREATE);
    flags.add(
        generator.chooseValue(
            List.of(
                CreateFlag.CREATE,
                CreateFlag.CREATE,
                CreateFlag.CREATE,
                CreateFlag.OVERWRITE,
                CreateFlag.SHOULD_REPLICATE)));
    long blockSize = random.nextInt(1, 3) * (long) CELL_SIZE;
    int offset = generator.chooseValue(List.of(-1, 0, 1, random.nextInt(CELL_SIZE)));
    byte[] data = new byte[Math.max(0, random.nextInt(5) * CELL_SIZE + offset)];
    random.nextBytes(data);
    return generator.createOperation(
        "create",
        Arrays.asList(path, policy, flags, blockSize, data.length),
        (system, client) -> {
          DFSOutputStream output =
              client.create(
                  path,
                  new FsPermission("777"),
                  flags,
                  true,
                  (short) 2,
                  blockSize,
                  null,
                  4096,
                  null,
                  null,
                  policy);
          try {
            output.write(OperationGenerator.isStorable(client, path) ? data : new byte[0]);
            output.close();
          } catch (IOException e) {
            // Whether the client still completes the file depends on when it notices the error.
            IOUtils.closeStream(output);
            system.getProtocol(SUPERUSER).delete(path, false);
            throw e;
          }
          return null;
        });
  }
}
