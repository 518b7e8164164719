package io.qjfs.server;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.pipeline.CallObserver;
import java.util.function.Supplier;

/** The parts of a namespace server that outlive a rebuild of its {@link NamespaceService}. */
record ServerContext(
    ClusterConfig config,
    NamespaceServerConfig server,
    TlsIdentity identity,
    ClientSecurity security,
    FailoverControl failoverControl,
    RebuildRequests rebuildRequests,
    TakeoverHistory takeovers,
    Supplier<CallObserver> observerFactory) {}
