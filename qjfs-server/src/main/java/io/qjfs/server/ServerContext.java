package io.qjfs.server;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import io.qjfs.server.forwarding.AdminPortConnector;
import io.qjfs.server.forwarding.ForwardingChannel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a namespace server that outlive a rebuild of its {@link NamespaceService}. */
record ServerContext(
    ClusterConfig config,
    NamespaceServerConfig server,
    TlsIdentity identity,
    ClientSecurity security,
    FailoverControl failoverControl,
    ForwardingChannel.Connector forwardingConnector,
    RebuildRequests rebuildRequests,
    TakeoverHistory takeovers,
    CallRecorders recorders)
    implements AutoCloseable {

  static ServerContext open(
      ClusterConfig config, NamespaceServerConfig server, TlsIdentity identity) throws IOException {
    return open(
        config,
        server,
        identity,
        new ClientSecurity(config.security(), server),
        new AdminPortConnector(identity, id -> config.getNamespaceServer(id).getAdminAddress()),
        LoggerFactory.getLogger(TakeoverHistory.class));
  }

  static ServerContext open(
      ClusterConfig config,
      NamespaceServerConfig server,
      TlsIdentity identity,
      ClientSecurity security,
      ForwardingChannel.Connector forwardingConnector,
      Logger takeoverLog)
      throws IOException {
    return new ServerContext(
        config,
        server,
        identity,
        security,
        new FailoverControl(config, server.id(), new AdminClient(config, identity)),
        forwardingConnector,
        new RebuildRequests(),
        new TakeoverHistory(server.dataDirectory(), takeoverLog),
        CallRecorders.open(config, server.id()));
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
    takeovers.close();
    recorders.close();
  }
}
