package io.qjfs.systemtests.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.harness.Polling;
import io.qjfs.systemtests.compatibility.ComparedSystem.TreeEntry;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.XAttr;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.AclEntry;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsCreateModes;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSStripedOutputStream;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream.SyncFlag;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;

/** Generates valid and invalid operations, mostly on paths in or next to the current tree. */
final class OperationGenerator {
  static final int BLOCK_SIZE = 1024;

  /** The only built-in erasure coding policy that three DataNodes can store. */
  static final String STORABLE_POLICY = "XOR-2-1-1024k";

  private static final List<String> USERS =
      List.of(ComparedSystem.SUPERUSER, "admin", "alice", "alice", "bob", "carol");
  private static final List<String> NAMES =
      List.of("a", "b", "c", "Z", "é", "日本", "😀", "a b", "a%2F");
  private static final List<String> UNUSUAL_NAMES =
      List.of(
          "n".repeat(255),
          "n".repeat(256),
          "é".repeat(127),
          "é".repeat(128),
          "a/.",
          "a/..",
          "x:y",
          "a//b",
          "a/",
          "a/.snapshot");
  private static final List<String> PATH_METHODS =
      List.of(
          "getFileInfo",
          "getFileLinkInfo",
          "isFileClosed",
          "getPreferredBlockSize",
          "getContentSummary",
          "getQuotaUsage",
          "getAclStatus",
          "removeAcl",
          "removeDefaultAcl",
          "listXAttrs",
          "getStoragePolicy",
          "getEZForPath",
          "getErasureCodingPolicy");

  @FunctionalInterface
  interface Action {
    Object runAction(ComparedSystem system, DFSClient client) throws Exception;
  }

  record Operation(String user, String name, List<?> arguments, Action action) {
    boolean isRead() {
      return name.matches("(get|list|is|check|read).*");
    }

    Operation withUser(String otherUser) {
      return new Operation(otherUser, name, arguments, action);
    }

    /** Returns the result or the exception. */
    Object runOn(ComparedSystem system) {
      try {
        return action.runAction(system, system.getFileSystem(user).getClient());
      } catch (InvocationTargetException e) {
        return e.getCause();
      } catch (Exception e) {
        return e;
      }
    }

    @Override
    public String toString() {
      return user + ": " + name + Arrays.deepToString(arguments.toArray());
    }
  }

  final Random random;
  private List<TreeEntry> tree;

  OperationGenerator(long seed) {
    random = new Random(seed);
  }

  /**
   * With snapshots or erasure coding, HDFS's cached usage drifts. That of the root is never
   * recomputed, so it would affect all later seeds.
   */
  static boolean usesRootQuota(Operation operation) {
    return operation.name().matches("setQuota|getQuotaUsage")
        && ((String) operation.arguments().getFirst()).matches("(/.reserved/raw)?/");
  }

  /** Sets the entries among which paths are chosen. */
  void setTree(List<TreeEntry> currentTree) {
    tree = currentTree;
  }

  Operation generateOperation(List<TreeEntry> currentTree) {
    setTree(currentTree);
    return switch (random.nextInt(40)) {
      case 0, 1, 2, 3 ->
          createCall("mkdirs", generateNewPath(), generateCreateModes(), random.nextBoolean());
      case 4, 5, 6, 7, 8 -> generateCreate();
      // HDFS fails with a NullPointerException when it moves the root into a directory.
      case 9, 10 -> createCall("rename", generatePath().replaceAll("^/$", "/a"), generateNewPath());
      case 11, 12, 13 ->
          createCall(
              "rename2",
              generatePath(),
              generateNewPath(),
              new Rename[] {chooseValue(List.of(Rename.values()))});
      case 14, 15 -> createCall("delete", generatePath(), random.nextBoolean());
      case 16, 17 -> createCall("setPermission", generatePath(), generatePermission());
      case 18 ->
          createCall(
              "setOwner",
              generatePath(),
              chooseValue(Arrays.asList(null, "alice", "bob")),
              chooseValue(Arrays.asList(null, "staff", "lab")));
      case 19, 20 -> createCall("setTimes", generatePath(), generateTime(), generateTime());
      case 21 -> createCall("setReplication", generateFilePath(), generateReplication());
      case 22 ->
          createCall(
              "setQuota", generatePath(), generateQuota(40), generateQuota(40 * BLOCK_SIZE), null);
      case 23, 24, 25 ->
          createCall(
              chooseValue(
                  List.of("setAcl", "modifyAclEntries", "modifyAclEntries", "removeAclEntries")),
              generatePath(),
              generateAcl());
      case 26, 27, 28 -> generateXattrCall();
      case 29, 30, 31, 32 -> createCall(chooseValue(PATH_METHODS), generatePath());
      case 33 ->
          createCall(
              "getListing",
              generatePath(),
              (random.nextBoolean() ? "" : generateName()).getBytes(UTF_8),
              random.nextBoolean());
      case 34 -> createCall("checkAccess", generatePath(), chooseValue(List.of(FsAction.values())));
      default -> generateFileOperation(generateFilePath());
    };
  }

  Operation generateFileOperation(String path) {
    return switch (random.nextInt(10)) {
      case 0 -> createCall("getBlockLocations", path, generateOffset(), generateOffset());
      case 1 -> createCall("getLocatedFileInfo", path, false);
      case 2, 3 -> generateConcat(path);
      case 4, 5 -> {
        var flags =
            EnumSet.of(
                CreateFlag.APPEND, chooseValue(List.of(CreateFlag.APPEND, CreateFlag.NEW_BLOCK)));
        yield generateWrite(
            "append",
            List.of(path, flags),
            (_, client) -> client.append(path, 4096, flags, null, null));
      }
      case 6 -> {
        long length = generateOffset();
        yield createOperation(
            "truncate",
            List.of(path, length),
            (_, client) -> waitForRecovery(client, path, client.truncate(path, length)));
      }
      case 7 ->
          createOperation(
              "recoverLease",
              List.of(path),
              (_, client) ->
                  waitForRecovery(
                      client,
                      path,
                      client.getNamenode().recoverLease(path, client.getClientName())));
      case 8 -> createOperation("close", List.of(), (system, _) -> closeOldestStream(system));
      default -> createRead(path);
    };
  }

  Operation createRead(String path) {
    return createOperation(
        "read",
        List.of(path),
        (_, client) -> {
          try (var input = client.open(path)) {
            return input.readAllBytes();
          }
        });
  }

  private static boolean waitForRecovery(DFSClient client, String path, boolean result) {
    Polling.waitUntil(
        "the recovery of " + path, Duration.ofMinutes(1), () -> client.isFileClosed(path));
    return result;
  }

  /** The exception depends on whether the DataNode has already deleted the replica. */
  private static String closeOldestStream(ComparedSystem system) {
    try (FSDataOutputStream stream = system.openStreams.poll()) {
      return stream == null ? "no stream" : "closed";
    } catch (IOException _) {
      return "failed";
    }
  }

  private Operation generateConcat(String target) {
    String siblingPattern =
        Pattern.quote(target.substring(0, target.lastIndexOf('/') + 1)) + "[^/]+";
    String[] sources = new String[chooseValue(List.of(0, 1, 1, 1, 2, 3))];
    Arrays.setAll(
        sources,
        _ -> choosePath(entry -> entry.length() > 0 && entry.path().matches(siblingPattern)));
    // Only a superuser, because qjfs also applies the sticky bit to the sources.
    return createCall("concat", target, sources).withUser("admin");
  }

  private Operation generateCreate() {
    String path = generateNewPath();
    FsPermission permission = generateCreateModes();
    var flags =
        chooseValue(
            List.of(
                EnumSet.of(CreateFlag.CREATE),
                EnumSet.of(CreateFlag.CREATE),
                EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE),
                EnumSet.of(CreateFlag.OVERWRITE)));
    boolean createsParents = random.nextInt(4) > 0;
    short replication = generateReplication();
    long blockSize =
        random.nextInt(10) > 0 ? BLOCK_SIZE : chooseValue(List.of(BLOCK_SIZE / 2, 2 * BLOCK_SIZE));
    return generateWrite(
        "create",
        List.of(path, permission, flags, createsParents, replication, blockSize),
        (_, client) ->
            new HdfsDataOutputStream(
                client.create(
                    path,
                    permission,
                    flags,
                    createsParents,
                    replication,
                    blockSize,
                    null,
                    4096,
                    null),
                null));
  }

  /**
   * Opens a stream and writes to it. It then closes the stream, or flushes it and leaves it open.
   */
  Operation generateWrite(String name, List<?> arguments, Action opener) {
    byte[] data = new byte[(int) Math.max(0, generateOffset())];
    random.nextBytes(data);
    boolean staysOpen = random.nextInt(5) == 0;
    var syncFlags =
        random.nextBoolean() ? EnumSet.of(SyncFlag.UPDATE_LENGTH) : EnumSet.noneOf(SyncFlag.class);
    return createOperation(
        name,
        Stream.concat(arguments.stream(), Stream.of(data.length, staysOpen, syncFlags)).toList(),
        (system, client) -> {
          var output = (HdfsDataOutputStream) opener.runAction(system, client);
          boolean isStriped = output.getWrappedStream() instanceof DFSStripedOutputStream;
          if (!isStriped || isStorable(client, (String) arguments.getFirst())) {
            output.write(data);
          }
          // At a block boundary, the client would end the block concurrently with later operations.
          // A striped stream cannot sync.
          if (staysOpen && !isStriped && data.length % BLOCK_SIZE != 0) {
            output.hsync(syncFlags);
            system.openStreams.add(output);
          } else {
            output.close();
          }
          return output.getPos();
        });
  }

  /** With fewer DataNodes than a group has blocks, a write's outcome depends on timing. */
  static boolean isStorable(DFSClient client, String path) throws IOException {
    var policy = client.getFileInfo(path).getErasureCodingPolicy();
    return policy == null || policy.getName().equals(STORABLE_POLICY);
  }

  private Operation generateXattrCall() {
    String name =
        random.nextInt(4) > 0
            ? chooseValue(List.of("user.a", "user.é"))
            : chooseValue(
                List.of(
                    "trusted.a",
                    "system.a",
                    "raw.a",
                    "security.a",
                    "security.hdfs.unreadable.by.superuser"));
    XAttr key = XAttrHelper.buildXAttr(name);
    return switch (random.nextInt(4)) {
      case 0 -> createCall("removeXAttr", generatePath(), key);
      case 1 -> createCall("getXAttrs", generatePath(), random.nextBoolean() ? null : List.of(key));
      default ->
          createCall(
              "setXAttr",
              generatePath(),
              XAttrHelper.buildXAttr(
                  name,
                  chooseValue(
                      Arrays.asList(
                          null,
                          new byte[name.startsWith("user") ? 0 : 1],
                          new byte[] {1},
                          new byte[] {2, -3},
                          new byte[16_384]))),
              chooseValue(
                  List.of(
                      EnumSet.allOf(XAttrSetFlag.class),
                      EnumSet.of(XAttrSetFlag.CREATE),
                      EnumSet.of(XAttrSetFlag.REPLACE))));
    };
  }

  private List<AclEntry> generateAcl() {
    Set<String> keys =
        new LinkedHashSet<>(
            random.nextInt(3) == 0 ? List.of("user:", "group:", "other:") : List.of());
    for (int count = random.nextInt(4); count > 0; count--) {
      keys.add(
          (random.nextInt(3) == 0 ? "default:" : "")
              + chooseValue(
                  List.of(
                      "user:",
                      "user:bob",
                      "user:carol",
                      "group:",
                      "group:lab",
                      "group:staff",
                      "mask:",
                      "other:")));
    }
    if (random.nextInt(30) == 0) {
      IntStream.range(0, 26 + random.nextInt(5)).forEach(index -> keys.add("user:u" + index));
    }
    return keys.stream()
        .map(
            key ->
                AclEntry.parseAclEntry(
                    key + ":" + FsAction.values()[Math.min(7, random.nextInt(12))].SYMBOL, true))
        .toList();
  }

  Operation createCall(String name, Object... arguments) {
    return createUserCall(chooseValue(USERS), name, arguments);
  }

  /** Calls a {@link ClientProtocol} method directly, so that the client validates nothing. */
  static Operation createUserCall(String user, String name, Object... arguments) {
    Method method =
        Stream.of(ClientProtocol.class.getMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    return new Operation(
        user,
        name,
        Arrays.asList(arguments),
        (_, client) -> method.invoke(client.getNamenode(), arguments));
  }

  Operation createOperation(String name, List<?> arguments, Action action) {
    return new Operation(chooseValue(USERS), name, arguments, action);
  }

  String generatePath() {
    // Reading .snapshot is a snapshot query in HDFS, so only creations use that name.
    return random.nextInt(6) == 0
        ? generateNewPath().replace("/.snapshot", "")
        : (random.nextInt(20) == 0 ? "/.reserved/raw" : "") + choosePath(_ -> true);
  }

  String generateFilePath() {
    return random.nextInt(6) == 0 ? generatePath() : choosePath(entry -> !entry.isDirectory());
  }

  String generateNewPath() {
    String path = choosePath(random.nextInt(5) == 0 ? _ -> true : TreeEntry::isDirectory);
    for (int count = chooseValue(List.of(0, 1, 1, 1, 1, 2, 3)); count > 0; count--) {
      path = (path.equals("/") ? "" : path) + "/" + generateName();
    }
    return path;
  }

  String choosePath(Predicate<TreeEntry> filter) {
    List<TreeEntry> candidates = tree.stream().filter(filter).toList();
    return chooseValue(candidates.isEmpty() ? tree : candidates).path();
  }

  private String generateName() {
    return chooseValue(random.nextInt(12) == 0 ? UNUSUAL_NAMES : NAMES);
  }

  private FsPermission generatePermission() {
    return new FsPermission(
        chooseValue(List.of(0777, 0777, 01777, 0775, 0750, random.nextInt(02000))).shortValue());
  }

  private FsPermission generateCreateModes() {
    return FsCreateModes.applyUMask(
        generatePermission(), new FsPermission(chooseValue(List.of(0, 0, 022)).shortValue()));
  }

  private short generateReplication() {
    return chooseValue(random.nextInt(15) == 0 ? List.of(0, 513) : List.of(1, 2, 3)).shortValue();
  }

  private long generateTime() {
    return random.nextInt(4) == 0 ? -1 : random.nextInt(ResultFormatter.MAX_EXPLICIT_TIME);
  }

  private long generateQuota(int bound) {
    return chooseValue(
        List.of(-2L, -1L, -1L, Long.MAX_VALUE, random.nextLong(bound), random.nextLong(bound / 4)));
  }

  private long generateOffset() {
    return random.nextBoolean()
        ? random.nextInt(3 * BLOCK_SIZE)
        : BLOCK_SIZE * random.nextLong(-1, 3);
  }

  <T> T chooseValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
