package io.qjfs.localcluster;

/** Divides a local cluster's 100 ports. Each method returns the first port of one node. */
record LocalPorts(int basePort) {
  static final int PORT_COUNT = 100;
  static final int MAX_NAMESERVICES = 8;
  static final int MAX_JOURNAL_SERVERS = 7;
  static final int MAX_NAMESPACE_SERVERS = 5;
  static final int MAX_SIMULATORS = 5;
  static final int MAX_DATA_NODES = 8;

  /** Three ports: journal, admin, HTTP. */
  int getJournalServerPort(int index) {
    return basePort + 3 * index;
  }

  /** Four ports: client, storage, admin, HTTP. */
  int getNamespaceServerPort(int index) {
    return basePort + 30 + 4 * index;
  }

  /** Five ports; see {@link DataNodeCommand}. */
  int getDataNodePort(int index) {
    return basePort + 60 + 5 * index;
  }

  /** Two ports: control, data. */
  int getSimulatorPort(int index) {
    return basePort + 50 + 2 * index;
  }
}
