package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.lease.RequestGenerator;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.junit.jupiter.api.Test;

/** Seeded random requests. The property {@code qjfs.fuzz.seeds} raises the number of seeds. */
class RequestFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("qjfs.fuzz.seeds", 6);
  private static final List<Caller> CALLERS = List.of(ROOT, ALICE, BOB);
  private static final List<String> WRITE_METHODS =
      List.of(
          "create",
          "addBlock",
          "addBlock",
          "complete",
          "append",
          "truncate",
          "concat",
          "updatePipeline");
  private static final List<String> PATH_CHANGES =
      List.of(
          "create",
          "create",
          "mkdirs",
          "mkdirs",
          "delete",
          "rename",
          "rename2",
          "setPermission",
          "setOwner",
          "setQuota",
          "modifyAclEntries",
          "removeAcl",
          "setTimes");

  @Test
  void everyRequestYieldsValidReplyOrRemoteError() throws Exception {
    Set<String> supported = new TreeSet<>();
    Set<String> succeeded = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (NamespaceFixture namespace = new NamespaceFixture()) {
        NamespaceFixture.getClientMethodNames().stream()
            .filter(name -> namespace.findMethod(name) != null)
            .forEach(supported::add);
        sendRandomRequests(namespace, seed, List.copyOf(supported), succeeded);
      }
    }
    for (int seed = 0; seed < 2; seed++) {
      try (NamespaceFixture namespace = new NamespaceFixture()) {
        namespace.setFeatureLevel(FeatureLevel.LATEST);
        namespace.makeDirectory(ALICE, "/a", 0777);
        namespace.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/a'");
        namespace.callMethod(ROOT, "createSnapshot", "snapshotRoot: '/a' snapshotName: 'a'");
        sendRandomRequests(namespace, seed, List.copyOf(supported), succeeded);
      }
    }
    // The full mix rarely leaves the two closed siblings that a valid concat needs.
    for (int seed = 0; seed < 2; seed++) {
      try (NamespaceFixture namespace = new NamespaceFixture()) {
        sendRandomRequests(namespace, seed, List.of("addBlock", "complete", "concat"), succeeded);
      }
    }
    for (int seed = 0; seed < SEED_COUNT / 3; seed++) {
      try (NamespaceFixture namespace = new NamespaceFixture()) {
        namespace.setFeatureLevel(FeatureLevel.LATEST);
        namespace.callMethod(
            ROOT,
            "addErasureCodingPolicies",
            "ecPolicies { id: 0 cellSize: 1024 schema { codecName: 'rs' dataUnits: 2 parityUnits: 1"
                + " } }");
        namespace.callMethod(ROOT, "enableErasureCodingPolicy", "ecPolicyName: 'RS-2-1-1k'");
        namespace.callMethod(ROOT, "setErasureCodingPolicy", "src: '/' ecPolicyName: 'RS-2-1-1k'");
        sendRandomRequests(namespace, seed, List.copyOf(supported), succeeded);
      }
    }
    assertThat(succeeded).as("methods that succeeded").containsAll(supported);
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      for (int index = 0; index < 10; index++) {
        namespace.writeFile(ALICE, "/closed" + index, 10);
      }
      namespace.createFile(ALICE, "/open");
      sendRandomRequests(namespace, SEED_COUNT, List.copyOf(supported), succeeded);
    }
  }

  private static void sendRandomRequests(
      NamespaceFixture namespace, int seed, List<String> methods, Set<String> succeeded)
      throws Exception {
    Random random = new Random(seed);
    RequestGenerator generator = new RequestGenerator(random);
    byte[] lastSetXattr = null;
    for (int step = 0; step < 20_000; step++) {
      String method = generator.chooseValue(random.nextBoolean() ? WRITE_METHODS : methods);
      byte[] request = generator.generateRequest(method, namespace.getView());
      if (method.equals("removeXAttr") && lastSetXattr != null && random.nextBoolean()) {
        // Both requests start with the same fields, and a random one rarely names an existing
        // attribute.
        request = lastSetXattr;
      }
      try {
        if (method.equals("concat") && random.nextInt(50) == 0) {
          request = prepareValidConcat(namespace, "/concat" + step);
        }
        if (random.nextInt(5) == 0) {
          request = generator.corruptRequest(request);
        }
        byte[] reply = namespace.callMethod(generator.chooseValue(CALLERS), method, request, false);
        DynamicMessage.parseFrom(NamespaceFixture.getDescriptor(method).getOutputType(), reply);
        succeeded.add(method);
        lastSetXattr = method.equals("setXAttr") ? request : lastSetXattr;
      } catch (RemoteError error) {
        assertThat(error.getMessage()).isNotBlank();
      } catch (Exception e) {
        throw new AssertionError("seed=%d, step=%d, method=%s".formatted(seed, step, method), e);
      }
      if (step % 5 == 0) {
        namespace.blocks.recoveries.decisions.add(generator.generateDecision());
      }
      if (step % 20 == 0) {
        namespace.advanceSeconds(random.nextInt(100) == 0 ? 1300 : 10);
        namespace.callMethod(ROOT, "setSafeMode", "action: SAFEMODE_LEAVE");
        namespace.blocks.badBlockIds.clear();
      }
    }
  }

  /** A random request rarely names two closed, non-empty files of one directory. */
  private static byte[] prepareValidConcat(NamespaceFixture namespace, String directory)
      throws Exception {
    namespace.writeFile(ROOT, directory + "/target", 1);
    namespace.writeFile(ROOT, directory + "/source", 1);
    return NamespaceFixture.encodeRequest(
        "concat", "trg: '%s/target' srcs: '%s/source'", directory, directory);
  }

  /** Compares changes prepared several edits early with the same changes left unprepared. */
  @Test
  void outdatedPreparationDoesNotAffectResults() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RequestGenerator generator = new RequestGenerator(new Random(seed));
      try (NamespaceFixture prepared = new NamespaceFixture();
          NamespaceFixture reference = new NamespaceFixture()) {
        Deque<Runnable> pendingCommits = new ArrayDeque<>();
        for (int step = 0; step < 5000; step++) {
          String method = generator.chooseValue(PATH_CHANGES);
          Caller caller = generator.chooseValue(CALLERS);
          byte[] request = generator.generateRequest(method, prepared.getView());
          Change change;
          try {
            change = ((ChangeMethod) prepared.findMethod(method)).parse(caller, request);
          } catch (RemoteError _) {
            continue;
          }
          prepared.prepareChange(change, false);
          String description = "seed=%d, step=%d, method=%s".formatted(seed, step, method);
          pendingCommits.add(
              () -> {
                assertThat(
                        formatResult(
                            prepared, caller, change, () -> prepared.commitChange(method, change)))
                    .as(description)
                    .isEqualTo(
                        formatResult(
                            reference,
                            caller,
                            change,
                            () ->
                                reference.commitChange(
                                    method,
                                    ((ChangeMethod) reference.findMethod(method))
                                        .parse(caller, request))));
                assertThat(prepared.getDigest()).as(description).isEqualTo(reference.getDigest());
              });
          if (pendingCommits.size() > 10) {
            pendingCommits.remove().run();
          }
        }
      }
    }
  }

  private static String formatResult(
      NamespaceFixture namespace, Caller caller, Change change, Callable<byte[]> call) {
    try {
      return HexFormat.of().formatHex(call.call());
    } catch (RemoteError error) {
      String message = maskDeniedDescendant(error.getMessage(), change.getDescription().source());
      if (!message.equals(error.getMessage())) {
        assertThatNoException()
            .as(error.getMessage())
            .isThrownBy(() -> assertNamedInodeIsProtected(namespace, caller, error.getMessage()));
      }
      return error.getClassName() + ": " + message;
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static void assertNamedInodeIsProtected(
      NamespaceFixture namespace, Caller caller, String message) throws Exception {
    String path = message.substring(message.indexOf('"') + 1, message.lastIndexOf('"'));
    var status = namespace.getFileInfo(path).getFs();
    if (message.contains("sticky bit")) {
      var parent = namespace.getFileInfo(path.replaceFirst("(?<=.)/[^/]+$|[^/]+$", "")).getFs();
      assertThat(parent.getPermission().getPerm() & 01000).isNotZero();
      assertThat(List.of(status.getOwner(), parent.getOwner())).doesNotContain(caller.user());
    } else {
      assertThat(status.getChildrenNum()).isPositive();
      namespace.assertError(
          ErrorType.ACCESS_CONTROL, caller, "checkAccess", "path: '%s' mode: PERM_ALL", path);
    }
  }

  /** A subtree may have several protected inodes, and its check may name any of them. */
  private static String maskDeniedDescendant(String message, String sourcePath) {
    String prefix = sourcePath.endsWith("/") ? sourcePath : sourcePath + "/";
    return message.replaceAll(
        "(?s).*(user=\\w+)(, access=ALL, inode| owns neither path)=\""
            + Pattern.quote(prefix)
            + "[^\"].*",
        "$1 cannot remove a descendant");
  }
}
