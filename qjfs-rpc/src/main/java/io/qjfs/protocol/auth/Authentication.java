package io.qjfs.protocol.auth;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The policy that decides who may connect to an {@code RpcServer}, and as whom. */
public final class Authentication {
  private final GroupResolver groupResolver;
  private final Predicate<InetAddress> trustedNetworks;
  private final @Nullable SaslAcceptor saslAcceptor;
  private volatile Map<String, ImpersonationRule> impersonationRules;
  private final @Nullable Predicate<String> servicePrincipals;

  /**
   * Creates a policy.
   *
   * @param trustedNetworks the addresses that may use simple authentication
   * @param saslAcceptor enables Kerberos and delegation tokens, from any address
   * @param impersonationRules by the short name of the real user
   */
  public Authentication(
      GroupResolver groupResolver,
      Predicate<InetAddress> trustedNetworks,
      @Nullable SaslAcceptor saslAcceptor,
      Map<String, ImpersonationRule> impersonationRules) {
    this(groupResolver, trustedNetworks, saslAcceptor, impersonationRules, null);
  }

  private Authentication(
      GroupResolver groupResolver,
      Predicate<InetAddress> trustedNetworks,
      @Nullable SaslAcceptor saslAcceptor,
      Map<String, ImpersonationRule> impersonationRules,
      @Nullable Predicate<String> servicePrincipals) {
    this.servicePrincipals = servicePrincipals;
    this.groupResolver = groupResolver;
    this.trustedNetworks = trustedNetworks;
    this.saslAcceptor = saslAcceptor;
    this.impersonationRules = Map.copyOf(impersonationRules);
  }

  /** Accepts simple authentication from loopback addresses only, without impersonation. */
  public static Authentication createSimple(GroupResolver groupResolver) {
    return createSimple(groupResolver, InetAddress::isLoopbackAddress);
  }

  /** Accepts simple authentication from {@code trustedNetworks}, without impersonation. */
  public static Authentication createSimple(
      GroupResolver groupResolver, Predicate<InetAddress> trustedNetworks) {
    return new Authentication(groupResolver, trustedNetworks, null, Map.of());
  }

  /**
   * Accepts only Kerberos tickets of {@code servicePrincipals}. A caller's user is its complete
   * principal, and it has no groups.
   */
  public static Authentication createForServices(
      GroupResolver groupResolver, SaslAcceptor saslAcceptor, Predicate<String> servicePrincipals) {
    return new Authentication(groupResolver, _ -> false, saslAcceptor, Map.of(), servicePrincipals);
  }

  /** Also applies to open connections, at their next {@link #refreshGroups}. */
  public void setImpersonationRules(Map<String, ImpersonationRule> rules) {
    impersonationRules = Map.copyOf(rules);
  }

  public boolean isForServices() {
    return servicePrincipals != null;
  }

  /** {@code principal} is null if the client has not used Kerberos. */
  public Caller authorizeService(@Nullable String principal, InetAddress address)
      throws RemoteError {
    if (principal == null || !requireNonNull(servicePrincipals).test(principal)) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "This port accepts only security.kerberos.data-node-principal, not "
              + (principal == null ? "a delegation token" : "principal=" + principal));
    }
    return new Caller(principal, Set.of(), address, AuthenticationMethod.KERBEROS, null);
  }

  public GroupResolver getGroupResolver() {
    return groupResolver;
  }

  public @Nullable SaslAcceptor getSaslAcceptor() {
    return saslAcceptor;
  }

  public boolean isSimpleAllowed(InetAddress address) {
    return trustedNetworks.test(address);
  }

  public String describeSimpleRefusal(InetAddress address) {
    return saslAcceptor != null
        ? "SIMPLE authentication is not enabled. Available: [TOKEN, KERBEROS]"
        : "Client address=" + address.getHostAddress() + " is not in a trusted network";
  }

  /**
   * Applies this policy to a caller whom another server has authenticated. The result has this
   * server's groups, or fails with a {@link RemoteError}.
   */
  public CompletableFuture<Caller> authorizeForwardedCaller(Caller caller) {
    InetAddress address = caller.remoteAddress();
    if ((saslAcceptor == null || caller.authenticationMethod() == AuthenticationMethod.SIMPLE)
        && !isSimpleAllowed(address)) {
      return CompletableFuture.failedFuture(
          new RemoteError(ErrorType.ACCESS_CONTROL, describeSimpleRefusal(address)));
    }
    return groupResolver
        .resolveGroups(caller.user())
        .thenCompose(
            groups -> {
              try {
                Caller resolved = caller.withGroups(groups);
                authorizeImpersonation(resolved);
                CallerContext context = caller.context();
                return CompletableFuture.completedFuture(
                    context == null || permitsRelaying(caller)
                        ? resolved
                        : resolved.withContext(new CallerContext(context.text(), null)));
              } catch (RemoteError e) {
                return CompletableFuture.failedFuture(e);
              }
            });
  }

  /** A Kerberos client that falls back to simple authentication states its full principal. */
  public UserNames resolveSimpleNames(UserNames statedNames) throws RemoteError {
    return statedNames.toShortNames(
        saslAcceptor == null ? PrincipalMapper.FIRST_COMPONENT : saslAcceptor.getPrincipalMapper());
  }

  /** Applies the rules of simple authentication to a user name that an HTTP request states. */
  public CompletableFuture<Caller> authenticateStatedUser(String statedUser, InetAddress address)
      throws RemoteError {
    if (!isSimpleAllowed(address)) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "Simple authentication is not accepted from address=" + address.getHostAddress());
    }
    String user = resolveSimpleNames(new UserNames(statedUser, null)).user();
    UserNames.checkUserName(user);
    return groupResolver
        .resolveGroups(user)
        .thenApply(groups -> new Caller(user, groups, address, AuthenticationMethod.SIMPLE, null));
  }

  /**
   * Returns whether {@code caller} may name the client for which it makes a call. A token does not
   * suffice, because a service passes its tokens to the processes of its users.
   */
  public boolean permitsRelaying(Caller caller) {
    ImpersonationRule rule =
        impersonationRules.get(requireNonNullElse(caller.realUser(), caller.user()));
    return rule != null
        && caller.authenticationMethod() != AuthenticationMethod.TOKEN
        && rule.networks().test(caller.remoteAddress());
  }

  public void authorizeImpersonation(Caller caller) throws RemoteError {
    if (caller.realUser() == null) {
      return;
    }
    ImpersonationRule rule = impersonationRules.get(caller.realUser());
    if (rule == null || !rule.permitsCaller(caller)) {
      throw new RemoteError(
          "org.apache.hadoop.security.authorize.AuthorizationException",
          "User %s may not impersonate user=%s from address=%s"
              .formatted(
                  caller.realUser(), caller.user(), caller.remoteAddress().getHostAddress()));
    }
  }

  /**
   * Returns {@code caller} itself unless the user's cached groups have changed.
   *
   * @throws RemoteError if the caller's address or impersonation is no longer permitted
   */
  public Caller refreshGroups(Caller caller) throws RemoteError {
    if (isForServices()) {
      return caller;
    }
    if (caller.authenticationMethod() == AuthenticationMethod.SIMPLE
        && !isSimpleAllowed(caller.remoteAddress())) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL, describeSimpleRefusal(caller.remoteAddress()));
    }
    Set<String> groups = groupResolver.getCachedGroups(caller.user(), caller.groups());
    Caller refreshed = groups.equals(caller.groups()) ? caller : caller.withGroups(groups);
    authorizeImpersonation(refreshed);
    return refreshed;
  }
}
