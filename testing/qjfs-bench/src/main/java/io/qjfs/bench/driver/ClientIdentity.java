package io.qjfs.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.concurrent.ThreadLocalRandom;

/** A client's user name and its lease holder name. */
public record ClientIdentity(String user, byte[] clientName) {
  public static ClientIdentity createUnique(String user) {
    String clientName = "DFSClient_NONMAPREDUCE_" + ThreadLocalRandom.current().nextInt() + "_1";
    return new ClientIdentity(user, clientName.getBytes(US_ASCII));
  }
}
