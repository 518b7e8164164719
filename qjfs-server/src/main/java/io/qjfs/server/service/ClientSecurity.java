package io.qjfs.server.service;

import static java.util.Objects.requireNonNull;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.config.KerberosConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.common.config.SecurityConfig;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.token.BlockKeyRotation;
import io.qjfs.namespace.token.BlockTokenMethods;
import io.qjfs.namespace.token.DelegationTokens;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.auth.ImpersonationRule;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.SpnegoAcceptor;
import io.qjfs.protocol.auth.TokenVerifier;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.http.HttpAuthenticator;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The authentication policies of a namespace server's RPC ports. They outlive a rebuild. */
public final class ClientSecurity {
  private final Authentication clientAuthentication;
  private final Authentication storageAuthentication;
  private final HttpAuthenticator httpAuthenticator;
  private final @Nullable DelegationTokens tokens;
  private final @Nullable BlockTokens blockTokens;
  private volatile TokenVerifier tokenVerifier =
      _ -> {
        throw new RemoteError(ErrorType.STANDBY, "The namespace is not loaded");
      };

  /** Checks the keytab and the principal rules, so that an error precedes the checkpoint load. */
  public ClientSecurity(LiveConfig liveConfig, NamespaceServerConfig server) throws IOException {
    SecurityConfig config = liveConfig.get().security();
    KerberosConfig kerberos = config.kerberos().orElse(null);
    SaslAcceptor acceptor = null;
    if (kerberos == null) {
      tokens = null;
    } else {
      PrincipalMapper mapper = parsePrincipalRules(kerberos);
      tokens =
          new DelegationTokens(mapper, kerberos.tokenRenewInterval(), kerberos.tokenMaxLifetime());
      acceptor =
          new SaslAcceptor(
              kerberos.getPrincipal(server),
              kerberos.keytab(),
              kerberos.protection(),
              mapper,
              identifier -> tokenVerifier.verifyToken(identifier).withShortNames(mapper));
    }
    GroupResolver groups = new GroupResolver(config.userGroups());
    clientAuthentication =
        new Authentication(
            groups,
            address -> liveConfig.get().security().isTrustedClient(address),
            acceptor,
            createImpersonationRules(config));
    liveConfig.addListener(
        next -> {
          next.security().checkClientBindAddress(server.getBindAddress(0).getAddress());
          return () -> {
            groups.reloadGroups(next.security().userGroups());
            clientAuthentication.setImpersonationRules(createImpersonationRules(next.security()));
          };
        });
    httpAuthenticator =
        new HttpAuthenticator(clientAuthentication, createSpnegoAcceptor(kerberos, server, groups));
    if (kerberos != null && kerberos.secureStorage()) {
      storageAuthentication =
          Authentication.createForServices(
              groups, requireNonNull(acceptor), kerberos::isDataNodePrincipal);
      blockTokens =
          new BlockTokens(
              kerberos.blockTokenLifetime(),
              kerberos.encryptDataTransfer(),
              InstantSource.system());
    } else {
      storageAuthentication =
          new Authentication(
              groups,
              address -> liveConfig.get().security().isAllowedStorageNode(address),
              acceptor,
              Map.of());
      blockTokens = null;
    }
  }

  private static Map<String, ImpersonationRule> createImpersonationRules(SecurityConfig config) {
    Map<String, ImpersonationRule> rules = new HashMap<>();
    config
        .proxyUsers()
        .forEach(
            (user, proxy) ->
                rules.put(
                    user,
                    new ImpersonationRule(
                        Set.copyOf(proxy.users()),
                        Set.copyOf(proxy.groups()),
                        proxy::isAllowedAddress)));
    return rules;
  }

  private static @Nullable SpnegoAcceptor createSpnegoAcceptor(
      @Nullable KerberosConfig kerberos, NamespaceServerConfig server, GroupResolver groups)
      throws IOException {
    if (kerberos == null || kerberos.httpPrincipal().isEmpty()) {
      return null;
    }
    return new SpnegoAcceptor(
        KerberosConfig.expandHost(kerberos.httpPrincipal().get(), server),
        kerberos.keytab(),
        parsePrincipalRules(kerberos),
        groups);
  }

  private static PrincipalMapper parsePrincipalRules(KerberosConfig kerberos) throws IOException {
    try {
      return PrincipalMapper.parseRules(kerberos.principalRules(), kerberos.getRealm());
    } catch (IllegalArgumentException e) {
      throw new IOException("security.kerberos.principal-rules: " + e.getMessage(), e);
    }
  }

  /** With Kerberos, enables delegation tokens for a newly loaded namespace. */
  void enableTokens(ClientMethods methods, TokenVerifier verifier) {
    if (tokens != null) {
      tokens.registerMethods(methods, methods.getAdmission());
      tokenVerifier = verifier;
    }
  }

  /** With secure storage nodes, enables block access tokens for a newly loaded namespace. */
  void enableBlockTokens(ClientMethods methods, BlockManager blocks, NamespaceView loadedView) {
    if (blockTokens != null) {
      BlockTokenMethods.registerMethods(methods, blockTokens, blocks);
      methods.addBackgroundTask(
          new BlockKeyRotation(blockTokens.getLifetimeMillis(), InstantSource.system()));
      blocks.enableBlockTokens(blockTokens);
      refreshBlockKeys(loadedView);
    }
  }

  /** May lag behind a roll, because storage nodes accept the keys before and after it. */
  void refreshBlockKeys(NamespaceView committedView) {
    if (blockTokens != null) {
      blockTokens.setKeys(BlockKeyRotation.findKeys(committedView));
    }
  }

  public Authentication getClientAuthentication() {
    return clientAuthentication;
  }

  /** Does not authenticate users, so that port must serve no client call. */
  Authentication getStorageAuthentication() {
    return storageAuthentication;
  }

  public HttpAuthenticator getHttpAuthenticator() {
    return httpAuthenticator;
  }
}
