package io.qjfs.server.service;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.TlsIdentity;
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
=======
import io.qjfs.server.checkpoint.RebuildRequests;
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/service/ServerContext.java
import io.qjfs.server.forwarding.AdminPortConnector;
import io.qjfs.server.forwarding.ForwardingChannel;
import io.qjfs.server.metrics.CallRecorders;
import io.qjfs.server.metrics.TakeoverHistory;
import io.qjfs.server.runtime.NetworkTransport;
import io.qjfs.server.runtime.ServiceTransport;
import java.io.IOException;
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
=======
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/service/ServerContext.java

/** The parts of a namespace server that outlive a rebuild of its {@link NamespaceService}. */
public record ServerContext(
    ClusterConfig config,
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
      ClusterConfig config, NamespaceServerConfig server, TlsIdentity identity) throws IOException {
    return new ServerContext(
        config,
        server,
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
        identity,
        security,
        new FailoverControl(config, server.id(), new AdminClient(config, identity)),
        forwardingConnector,
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
        identity,
        security,
        new FailoverControl(config, server.id(), new AdminClient(identity)),
        forwardingConnector,
=======
        new NetworkTransport(config, server, identity),
        new ClientSecurity(config.security(), server),
        new AdminClient(identity),
        new AdminPortConnector(identity, id -> config.getNamespaceServer(id).getAdminAddress()),
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/service/ServerContext.java
        new RebuildRequests(),
<<<<<<< HEAD:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
        new TakeoverHistory(server.dataDirectory(), takeoverLog),
||||||| 988b1ed:qjfs-server/src/main/java/io/qjfs/server/ServerContext.java
        new TakeoverHistory(takeoverLog),
=======
        new TakeoverHistory(),
>>>>>>> unreleased:qjfs-server/src/main/java/io/qjfs/server/service/ServerContext.java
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
