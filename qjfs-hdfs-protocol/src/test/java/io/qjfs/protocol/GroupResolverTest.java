package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GroupResolverTest {
  @Test
  void systemGroupsMatchTheIdCommand() throws IOException {
    String expected = new ProcessBuilder("id", "-Gn", "root").start().inputReader().readLine();
    assertThat(SystemGroups.lookUpGroups("root")).containsExactlyInAnyOrder(expected.split(" "));
    assertThat(SystemGroups.lookUpGroups("qjfs-missing-user")).isEmpty();
  }

  @Test
  void staticGroupsReplaceSystemGroups() {
    assertThat(new GroupResolver(Map.of("root", List.of("staff"))).resolveGroups("root"))
        .isCompletedWithValue(Set.of("staff"));
  }

  @Test
  void prefetchedUsersNeedNoLookupWhenTheyConnect() throws InterruptedException {
    AtomicInteger lookupCount = new AtomicInteger();
    GroupResolver resolver =
        new GroupResolver(
            Map.of(), _ -> Set.of("group" + lookupCount.incrementAndGet()), Duration.ofHours(1));
    resolver.prefetchGroups(List.of("alice", "bob"));
    assertThat(resolver.resolveGroups("bob")).isCompletedWithValue(Set.of("group2"));
    assertThat(lookupCount).hasValue(2);
  }

  @Test
  void longExpiredGroupsAreNotUsedForANewConnection() throws InterruptedException {
    var groups = new AtomicReference<>(Set.of("revoked"));
    GroupResolver resolver = new GroupResolver(Map.of(), _ -> groups.get(), Duration.ofMillis(1));
    resolver.prefetchGroups(List.of("bob"));
    groups.set(Set.of("staff"));
    Thread.sleep(10);

    assertThat(resolver.resolveGroups("bob").join()).containsExactly("staff");
  }

  @Test
  void failedRefreshKeepsTheCachedGroups() {
    AtomicInteger lookupCount = new AtomicInteger();
    GroupResolver.GroupSource source =
        _ -> {
          if (lookupCount.incrementAndGet() > 1) {
            throw new IOException("name service failure");
          }
          return Set.of("staff");
        };
    GroupResolver resolver = new GroupResolver(Map.of(), source, Duration.ZERO);
    while (lookupCount.get() < 4) {
      assertThat(resolver.resolveGroups("bob").join()).containsExactly("staff");
    }
  }

  @Test
  void slowLookupDelaysOnlyItsUserAndOpenConnectionsSeeChanges() throws Exception {
    var groups = new AtomicReference<>(new CompletableFuture<Set<String>>());
    GroupResolver resolver =
        new GroupResolver(
            Map.of(), user -> user.equals("bob") ? groups.get().join() : Set.of(), Duration.ZERO);
    try (TestServer server =
        new TestServer(RpcLimits.DEFAULT, Authentication.createSimple(resolver))) {
      TestClient client = server.connectAs("bob").sendCalls(1, "hold");
      assertThat(server.countHeldCalls()).isZero();
      groups.get().complete(Set.of("old"));
      RpcCall call = server.takeHeldCall();
      assertThat(call.getCaller().groups()).containsExactly("old");
      groups.set(CompletableFuture.completedFuture(Set.of("new")));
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
