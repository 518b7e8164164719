package io.qjfs.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.TestClient;
import io.qjfs.protocol.TestServer;
import io.qjfs.protocol.server.RpcLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class GroupResolverTest {
  private static final Duration CACHE_TIME = Duration.ofSeconds(3);

  private final AtomicLong timeNanos = new AtomicLong();

  private GroupResolver createResolver(GroupResolver.GroupSource source) {
    return new GroupResolver(Map.of(), source, CACHE_TIME, timeNanos::get);
  }

  private void advanceCacheTimes(double count) {
    timeNanos.addAndGet((long) (count * CACHE_TIME.toNanos()));
  }

  @Test
  void systemGroupsMatchTheIdCommand() throws IOException {
    String expected = new ProcessBuilder("id", "-Gn", "root").start().inputReader().readLine();
    assertThat(new SystemGroups().lookUpGroups("root"))
        .containsExactlyInAnyOrder(expected.split(" "));
    assertThat(new SystemGroups().lookUpGroups("qjfs-missing-user"))
        .containsExactly(Caller.UNKNOWN_GROUPS);
    assertThat(new SystemGroups().isGroupKnown("root")).isTrue();
    assertThat(new SystemGroups().isGroupKnown("qjfs-missing-group")).isFalse();
  }

  /** The source omits the group without an error, like the C library. */
  private GroupResolver startWithStoredGroups(Path file, boolean isMember, boolean isServiceUp) {
    GroupResolver resolver =
        createResolver(
            new GroupResolver.GroupSource() {
              @Override
              public Set<String> lookUpGroups(String user) {
                return isMember && isServiceUp ? Set.of("staff", "denied") : Set.of("staff");
              }

              @Override
              public boolean isGroupKnown(String group) {
                return isServiceUp || group.equals("staff");
              }
            });
    resolver.loadGroups(file);
    return resolver;
  }

  private Caller connectAfterRestart(Path file, boolean isMember, boolean isServiceUp) {
    GroupResolver resolver = startWithStoredGroups(file, isMember, isServiceUp);
    Set<String> groups = resolver.resolveGroups("bob").join();
    resolver.saveGroups(file);
    return Caller.createLocal("bob").withGroups(groups);
  }

  @Test
  void storedGroupDeniesAfterRestartsUntilItsServiceRevokesIt(@TempDir Path directory) {
    Path file = directory.resolve("groups.json");
    assertThat(connectAfterRestart(file, true, true).groups()).contains("denied");

    for (int count = 0; count < 2; count++) {
      Caller caller = connectAfterRestart(file, true, false);
      assertThat(caller.groups()).doesNotContain("denied");
      assertThat(caller.isMembershipUnknown("denied")).isTrue();
    }

    assertThat(connectAfterRestart(file, false, true).groups()).containsExactly("staff");
    assertThat(connectAfterRestart(file, false, false).groups()).containsExactly("staff");
  }

  @Test
  void damagedFileOfStoredGroupsIsReplaced(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("groups.json"), "{\"bob\": [");
    connectAfterRestart(file, true, true);
    assertThat(connectAfterRestart(file, true, false).isMembershipUnknown("denied")).isTrue();
  }

  @Test
  void listsThePrimaryGroupFirstAndNoUnknownOnes() {
    var groups = new LinkedHashSet<>(List.of("staff", "users", "admin", Caller.UNKNOWN_GROUPS));
    assertThat(createResolver(_ -> groups).listGroups("bob").join())
        .containsExactly("staff", "admin", "users");
  }

  @Test
  void staticGroupsReplaceSystemGroups() {
    assertThat(new GroupResolver(Map.of("root", List.of("staff"))).resolveGroups("root"))
        .isCompletedWithValue(Set.of("staff"));
  }

  @Test
  void prefetchedUsersNeedNoLookupWhenTheyConnect() throws InterruptedException {
    AtomicInteger lookupCount = new AtomicInteger();
    GroupResolver resolver = createResolver(_ -> Set.of("group" + lookupCount.incrementAndGet()));
    resolver.prefetchGroups(List.of("alice", "bob"));
    assertThat(resolver.resolveGroups("bob")).isCompletedWithValue(Set.of("group2"));
    assertThat(lookupCount).hasValue(2);
  }

  @Test
  void expiredGroupsAreNotUsedForANewConnection() throws InterruptedException {
    var groups = new AtomicReference<>(Set.of("revoked"));
    GroupResolver resolver = createResolver(_ -> groups.get());
    resolver.prefetchGroups(List.of("bob"));
    groups.set(Set.of("staff"));
    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).containsExactly("staff");
  }

  @Test
  void prefetchRefreshesAnEntryBeforeItExpires() throws InterruptedException {
    Semaphore lookups = new Semaphore(0);
    GroupResolver resolver =
        createResolver(
            _ -> {
              lookups.release();
              return Set.of("staff");
            });
    resolver.prefetchGroups(List.of("bob"));
    advanceCacheTimes(0.75);
    resolver.prefetchGroups(List.of("bob"));
    lookups.acquire(2);
    assertThat(resolver.resolveGroups("bob")).isCompletedWithValue(Set.of("staff"));
  }

  @Test
  void membershipIsRevokedOnlyIfItsGroupStillResolves() {
    var isModuleRunning = new AtomicBoolean();
    GroupResolver resolver =
        createResolver(
            new GroupResolver.GroupSource() {
              @Override
              public Set<String> lookUpGroups(String user) {
                return timeNanos.get() == 0 ? Set.of("local", "remote") : Set.of("local");
              }

              @Override
              public boolean isGroupKnown(String group) {
                return isModuleRunning.get();
              }
            });
    assertThat(resolver.resolveGroups("bob").join()).containsOnly("local", "remote");

    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).containsOnly("local", "remote");
    for (int i = 0; i < 3; i++) {
      advanceCacheTimes(2);
      assertThat(resolver.resolveGroups("bob").join())
          .containsOnly("local", Caller.UNCONFIRMED_PREFIX + "remote");
    }

    isModuleRunning.set(true);
    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).containsOnly("local");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedLookupsKeepTheCachedGroupsForALimitedTime(boolean isUserReportedAbsent) {
    GroupResolver resolver =
        createResolver(
            _ -> {
              if (timeNanos.get() > 0 && isUserReportedAbsent) {
                return Set.of(Caller.UNKNOWN_GROUPS);
              } else if (timeNanos.get() > 0) {
                throw new IOException("name service failure");
              }
              return Set.of("staff");
            });
    assertThat(resolver.resolveGroups("bob").join()).containsExactly("staff");
    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).containsExactly("staff");
    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).containsExactly(Caller.UNKNOWN_GROUPS);
  }

  @Test
  void userWithANamelessGroupKeepsGroupsUntilTheFallbackTimeEnds() {
    Set<String> groups = Set.of("staff", Caller.UNKNOWN_GROUPS, GroupResolver.NAMELESS_GROUP);
    GroupResolver resolver =
        createResolver(_ -> timeNanos.get() == 0 ? groups : Set.of(Caller.UNKNOWN_GROUPS));
    assertThat(resolver.resolveGroups("bob").join()).isEqualTo(groups);
    advanceCacheTimes(1.99);
    assertThat(resolver.resolveGroups("bob").join()).isEqualTo(groups);
    advanceCacheTimes(0.02);
    assertThat(resolver.resolveGroups("bob").join()).containsExactly(Caller.UNKNOWN_GROUPS);
  }

  @Test
  void userWithANamelessGroupRegainsGroupsAfterAnOutage() {
    Set<String> groups = Set.of("staff", Caller.UNKNOWN_GROUPS, GroupResolver.NAMELESS_GROUP);
    GroupResolver resolver =
        createResolver(_ -> timeNanos.get() == 0 ? Set.of(Caller.UNKNOWN_GROUPS) : groups);
    resolver.resolveGroups("bob").join();
    advanceCacheTimes(1);
    assertThat(resolver.resolveGroups("bob").join()).isEqualTo(groups);
  }

  @Test
  void revokedImpersonationClosesAnOpenConnection() throws Exception {
    GroupResolver resolver = createResolver(_ -> Set.of(timeNanos.get() == 0 ? "staff" : "former"));
    var rules = Map.of("hive", new ImpersonationRule(Set.of(), Set.of("staff"), _ -> true));
    try (TestServer server =
        new TestServer(RpcLimits.DEFAULT, new Authentication(resolver, _ -> true, null, rules))) {
      TestClient client =
          server.connect().sendBytes(TestClient.PREAMBLE, TestClient.encodeContext("bob", "hive"));
      client.sendCalls(1, "echo").readReply();
      advanceCacheTimes(1);
      resolver.resolveGroups("bob").join();
      client.assertClosed();
    }
  }

  @Test
  void openConnectionKeepsItsGroupsForALimitedTimeWhileALookupBlocks() {
    var blockedLookup = new CompletableFuture<Set<String>>();
    GroupResolver resolver =
        createResolver(_ -> timeNanos.get() == 0 ? Set.of("staff") : blockedLookup.join());
    Set<String> groups = resolver.resolveGroups("bob").join();
    advanceCacheTimes(1);
    assertThat(resolver.getCachedGroups("bob", groups)).containsExactly("staff");
    advanceCacheTimes(1.1);
    assertThat(resolver.getCachedGroups("bob", groups)).containsExactly(Caller.UNKNOWN_GROUPS);
    assertThat(resolver.resolveGroups("bob")).isNotDone();
    blockedLookup.complete(groups);
  }

  @Test
  void slowLookupDelaysOnlyItsUserAndOpenConnectionsSeeChanges() throws Exception {
    var groups = new AtomicReference<>(new CompletableFuture<Set<String>>());
    GroupResolver resolver =
        createResolver(user -> user.equals("bob") ? groups.get().join() : Set.of());
    try (TestServer server =
        new TestServer(RpcLimits.DEFAULT, Authentication.createSimple(resolver))) {
      TestClient client = server.connectAs("bob").sendCalls(1, "hold");
      assertThat(server.countHeldCalls()).isZero();
      groups.get().complete(Set.of("old"));
      RpcCall call = server.takeHeldCall();
      assertThat(call.getCaller().groups()).containsExactly("old");
      groups.set(CompletableFuture.completedFuture(Set.of("new")));
      advanceCacheTimes(1);
      resolver.resolveGroups("bob");
      while (!call.getCaller().groups().equals(Set.of("new"))) {
        server.completeCall(call);
        Thread.sleep(50);
        client.sendCalls(1, "hold").readReply();
        call = server.takeHeldCall();
      }
    }
  }
}
