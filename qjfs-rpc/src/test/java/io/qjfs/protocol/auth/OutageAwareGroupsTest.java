package io.qjfs.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageAwareGroupsTest implements GroupResolver.GroupSource {
  @TempDir private Path directory;
  private final OutageAwareGroups groups =
      new OutageAwareGroups(this, () -> LocalAccounts.readAccounts(directory));
  private boolean isRemoteAvailable;

  @Override
  public Set<String> lookUpGroups(String user) {
    return isRemoteAvailable && user.equals("member") ? Set.of("users", "banned") : Set.of("users");
  }

  @Override
  public boolean isGroupKnown(String group) {
    return isRemoteAvailable;
  }

  private void writeFiles(String modules) throws IOException {
    Files.writeString(directory.resolve("passwd"), "member:x:5:9::/:\nother:x:6:9::/:\n");
    Files.writeString(directory.resolve("group"), "users:x:9:\n");
    Files.writeString(directory.resolve("nsswitch.conf"), "netgroup: nis\ngroup: " + modules);
  }

  private Caller resolveCaller(String user) throws IOException {
    return Caller.createLocal(user, groups.lookUpGroups(user).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "files sss, true",
    "ldap files, true",
    "files [SUCCESS=merge] systemd # sss, false",
  })
  void remoteMembershipsAreUnknownAfterAStartDuringAnOutage(String modules, boolean isUnknown)
      throws IOException {
    writeFiles(modules);
    LocalAccounts.readSystemAccounts();
    assertThat(resolveCaller("member").isMembershipUnknown("banned")).isEqualTo(isUnknown);
    assertThat(resolveCaller("member").isMembershipUnknown("root")).isFalse();
  }

  @Test
  void membershipIsExcludedOnlyWhileARemoteGroupResolves() throws IOException {
    writeFiles("files sss");
    isRemoteAvailable = true;
    assertThat(resolveCaller("member").groups()).containsExactlyInAnyOrder("users", "banned");
    assertThat(resolveCaller("other").isMembershipUnknown("banned")).isFalse();
    isRemoteAvailable = false;
    assertThat(resolveCaller("other").isMembershipUnknown("banned")).isTrue();
  }
}
