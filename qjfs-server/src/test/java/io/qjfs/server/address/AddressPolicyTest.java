package io.qjfs.server.address;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AddressPolicyTest implements AddressDevice {
  private static final String OWN = "192.0.2.101";
  private static final String PEER = "192.0.2.102";

  private final List<String> actions = new ArrayList<>();
  private boolean isActive = true;
  private long nowNanos;
  private final AddressPolicy policy = new AddressPolicy(OWN, PEER, this, () -> isActive, 0);

  private static TcpConnection createConnection(String serverAddress, int clientPort) {
    return new TcpConnection(TcpConnection.parseAddress(serverAddress), 8020, 1, clientPort);
  }

  private void runMillis(int millis, boolean hasPeerContact) throws IOException {
    for (int elapsed = 0; elapsed < millis; elapsed += 20) {
      nowNanos += 20_000_000;
      if (hasPeerContact) {
        policy.recordContact(List.of(), nowNanos);
      }
      policy.update(nowNanos);
    }
  }

  @BeforeEach
  void meetPeer() throws IOException {
    runMillis(2000, true);
    assertThat(actions).containsOnly("announce " + OWN);
    actions.clear();
    policy.recordContact(List.of(createConnection(PEER, 7)), nowNanos);
  }

  @Test
  void activeTakesTheAddressOfASilentPeerAndTicklesItsClientsThreeTimes() throws IOException {
    runMillis(100, false);
    assertThat(actions).isEmpty();
    runMillis(20, false);
    assertThat(actions).containsExactly("add " + PEER, "announce " + PEER, "tickle 7");
    runMillis(10_000, false);
    assertThat(actions).filteredOn("tickle 7"::equals).hasSize(3);
    assertThat(actions).filteredOn(("add " + PEER)::equals).hasSize(11);
  }

  @Test
  void standbyTakesNothingButRemembersTheClientsOfASilentPeer() throws IOException {
    isActive = false;
    runMillis(60_000, false);
    assertThat(actions).isEmpty();
    isActive = true;
    runMillis(20, false);
    assertThat(actions).contains("tickle 7");
  }

  @Test
  void connectionThatThePeerNoLongerListsIsForgotten() throws IOException {
    runMillis(10_000, true);
    runMillis(120, false);
    assertThat(actions).containsExactly("add " + PEER, "announce " + PEER);
  }

  @Test
  void returningPeerGetsItsAddressAndTheClientsThatUsedIt() throws IOException {
    runMillis(3000, false);
    actions.clear();
    runMillis(20, true);
    assertThat(actions).containsExactly("remove " + PEER, "announce " + OWN, "tickle 2");
  }

  @Test
  void formerActiveReleasesTheAddress() throws IOException {
    runMillis(3000, false);
    isActive = false;
    actions.clear();
    runMillis(1000, false);
    assertThat(actions).contains("remove " + PEER).doesNotContain("add " + PEER);
  }

  @Test
  void parsesPlainAndMappedAddressesOfSs() {
    assertThat(
            LinuxAddressDevice.parseConnections(
                """
                0      0      192.0.2.101:8020      0.0.0.1:1
                0      12     [::ffff:192.0.2.102]:8020 [::ffff:0.0.0.1]:65535
                0      0      [2001:db8::1]:8020    [2001:db8::2]:3
                """))
        .containsExactly(createConnection(OWN, 1), createConnection(PEER, 65535));
  }

  @Override
  public void addTemporaryAddress(String address, Duration lifetime) {
    actions.add("add " + address);
  }

  @Override
  public void removeAddress(String address) {
    actions.add("remove " + address);
  }

  @Override
  public void announceAddress(String address) {
    actions.add("announce " + address);
  }

  @Override
  public void tickleConnection(TcpConnection connection) {
    actions.add("tickle " + connection.clientPort());
  }

  @Override
  public List<TcpConnection> listConnections() {
    return List.of(createConnection(OWN, 1), createConnection(PEER, 2));
  }
}
