package io.qjfs.server.service;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.checkpoint.RebuildRequests;
import io.qjfs.server.forwarding.AdminPortConnector;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.metrics.CallRecorders;
import io.qjfs.server.metrics.TakeoverHistory;
import io.qjfs.server.runtime.NetworkTransport;
import io.qjfs.server.runtime.ServiceTransport;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The parts of a namespace server that outlive a rebuild of its {@link NamespaceService}. */
public record ServerContext(
    LiveConfig liveConfig,
    NamespaceServerConfig server,
    ServiceTransport transport,
    ClientSecurity security,
    AdminClient adminClient,
    ForwardingChannel.Connector forwardingConnector,
    RebuildRequests rebuildRequests,
    TakeoverHistory takeovers,
    CallRecorders recorders)
    implements AutoCloseable {

  public static ServerContext open(
      LiveConfig liveConfig, NamespaceServerConfig server, TlsIdentity identity)
      throws IOException {
    ClusterConfig config = liveConfig.get();
    return new ServerContext(
        liveConfig,
        server,
        new NetworkTransport(liveConfig, server, identity),
        new ClientSecurity(liveConfig, server),
        new AdminClient(liveConfig, identity),
        new AdminPortConnector(identity, id -> config.getNamespaceServer(id).getAdminAddress()),
        new RebuildRequests(),
        new TakeoverHistory(),
        CallRecorders.open(config, server.id()));
  }

  /** Returns the configuration as of the last reload. */
  public ClusterConfig config() {
    return liveConfig.get();
  }

  CompletableFuture<Caller> authorizeForwardedCaller(Caller caller) {
    return security
        .getClientAuthentication()
        .authorizeForwardedCaller(caller)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Failures.unwrapFailure(failure) instanceof RemoteError refusal) {
                recorders.auditLog().recordDenial(caller, "connect", refusal);
              }
            });
  }

  @Override
  public void close() {
    recorders.close();
  }
}
