package io.qjfs.namespace.token;

import static io.qjfs.namespace.token.StoredToken.RECORD_TYPE;
import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.auth.AuthenticationMethod;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import org.apache.hadoop.security.proto.SecurityProtos.CancelDelegationTokenRequestProto;
import org.apache.hadoop.security.proto.SecurityProtos.GetDelegationTokenRequestProto;
import org.apache.hadoop.security.proto.SecurityProtos.GetDelegationTokenResponseProto;
import org.apache.hadoop.security.proto.SecurityProtos.RenewDelegationTokenRequestProto;
import org.apache.hadoop.security.proto.SecurityProtos.RenewDelegationTokenResponseProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * Issues, renews and cancels tokens. Each token has its own random password in its store record, so
 * there is no master key to rotate.
 */
public final class DelegationTokens {
  private static final String TOKEN_KIND = "HDFS_DELEGATION_TOKEN";
  private static final int MAX_RENEWER_LENGTH = 512;

  private final PrincipalMapper principalMapper;
  private final long renewIntervalMillis;
  private final long maxLifetimeMillis;
  private final SecureRandom random = new SecureRandom();
  private final TokenUsage usage = new TokenUsage();

  public DelegationTokens(
      PrincipalMapper principalMapper, Duration renewInterval, Duration maxLifetime) {
    this.principalMapper = principalMapper;
    renewIntervalMillis = renewInterval.toMillis();
    maxLifetimeMillis = maxLifetime.toMillis();
  }

  /** Adds the three token methods and the removal of expired tokens. */
  public void registerMethods(MethodTable methods, MemoryAdmission admission) {
    methods.register(
        Protocols.CLIENT,
        "getDelegationToken",
        new ChangeMethod((caller, request) -> new IssueChange(admission, caller, request)));
    methods.register(Protocols.CLIENT, "renewDelegationToken", new ChangeMethod(RenewChange::new));
    methods.register(
        Protocols.CLIENT, "cancelDelegationToken", new ChangeMethod(CancelChange::new));
    methods.addBackgroundTask(new TokenExpiry(usage));
  }

  /** Otherwise the holder of a token could extend its access without limit. */
  private static void requireKerberos(Caller caller) throws RemoteError {
    if (caller.authenticationMethod() != AuthenticationMethod.KERBEROS) {
      throw new RemoteError(
          ErrorType.ACCESS_CONTROL,
          "Delegation tokens are issued and renewed only with Kerberos authentication");
    }
  }

  /** Stores the token with a new expiry time, which it returns. */
  private long putToken(
      EditBuilder edit,
      TokenIdentifier identifier,
      byte[] identifierBytes,
      byte[] password,
      long timeMillis) {
    long expiryMillis = Math.min(timeMillis + renewIntervalMillis, identifier.maxExpiryMillis());
    StoredToken token = new StoredToken(expiryMillis, password, identifierBytes);
    edit.putRecord(RECORD_TYPE, identifier.toKey(), token.toBytes());
    return expiryMillis;
  }

  private static ChangeDescription describeToken(int sequenceNumber, String owner, String renewer) {
    return new ChangeDescription(
        "token " + sequenceNumber, null, "owner=" + owner + " renewer=" + renewer);
  }

  private final class IssueChange implements Change {
    private final MemoryAdmission admission;
    private final Caller caller;
    private final String renewer;
    private final int sequenceNumber = random.nextInt(Integer.MAX_VALUE);
    private final byte[] password = new byte[StoredToken.PASSWORD_BYTES];

    IssueChange(MemoryAdmission admission, Caller caller, byte[] request) throws RemoteError {
      requireKerberos(caller);
      String principal =
          parseMessage(GetDelegationTokenRequestProto.parser(), request).getRenewer();
      if (principal.length() > MAX_RENEWER_LENGTH) {
        throw new RemoteError(
            ErrorType.ILLEGAL_ARGUMENT,
            "The renewer exceeds " + MAX_RENEWER_LENGTH + " characters");
      }
      this.admission = admission;
      this.caller = caller;
      renewer = principalMapper.getShortName(principal);
      random.nextBytes(password);
    }

    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      String realUser = Objects.requireNonNullElse(caller.realUser(), "");
      long issueMillis = Math.max(timeMillis, TokenRevocation.getMinIssueMillis(context.getView()));
      TokenIdentifier identifier;
      // Another token of that millisecond may have the same random sequence number.
      do {
        identifier =
            new TokenIdentifier(
                caller.user(),
                renewer,
                realUser,
                issueMillis++,
                timeMillis + maxLifetimeMillis,
                sequenceNumber);
      } while (context.getView().getRecord(RECORD_TYPE, identifier.toKey()) != null);
      usage.addToken(identifier, admission);
      putToken(edit, identifier, identifier.toBytes(), password, timeMillis);
      TokenProto.Builder token =
          TokenProto.newBuilder()
              .setIdentifier(ByteString.copyFrom(identifier.toBytes()))
              .setPassword(ByteString.copyFrom(password))
              .setKind(TOKEN_KIND)
              .setService("");
      return GetDelegationTokenResponseProto.newBuilder().setToken(token).build().toByteArray();
    }

    @Override
    public ChangeDescription getDescription() {
      return describeToken(sequenceNumber, caller.user(), renewer);
    }
  }

  /** A change to a token that the caller presents. */
  private abstract static class PresentedTokenChange implements Change {
    final String user;
    final TokenIdentifier identifier;
    private final TokenProto presented;

    PresentedTokenChange(Caller caller, TokenProto presented) throws RemoteError {
      user = caller.user();
      identifier = TokenIdentifier.parseBytes(presented.getIdentifier().toByteArray());
      this.presented = presented;
    }

    StoredToken findToken(NamespaceView view) throws RemoteError {
      StoredToken token = StoredToken.findToken(view, presented.getIdentifier().toByteArray());
      if (!MessageDigest.isEqual(token.password(), presented.getPassword().toByteArray())) {
        throw new RemoteError(ErrorType.ACCESS_CONTROL, "The token's password is wrong");
      }
      return token;
    }

    @Override
    public ChangeDescription getDescription() {
      return describeToken(identifier.sequenceNumber(), identifier.owner(), identifier.renewer());
    }
  }

  private final class RenewChange extends PresentedTokenChange {
    RenewChange(Caller caller, byte[] request) throws RemoteError {
      super(caller, parseMessage(RenewDelegationTokenRequestProto.parser(), request).getToken());
      requireKerberos(caller);
    }

    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      StoredToken token = findToken(context.getView());
      token.checkNotExpired(timeMillis);
      TokenRevocation.checkNotRevoked(context.getView(), identifier);
      if (!user.equals(identifier.renewer())) {
        throw new RemoteError(
            ErrorType.ACCESS_CONTROL,
            "User " + user + " may not renew a token with renewer=" + identifier.renewer());
      }
      return RenewDelegationTokenResponseProto.newBuilder()
          .setNewExpiryTime(
              putToken(edit, identifier, token.identifier(), token.password(), timeMillis))
          .build()
          .toByteArray();
    }
  }

  private final class CancelChange extends PresentedTokenChange {
    CancelChange(Caller caller, byte[] request) throws RemoteError {
      super(caller, parseMessage(CancelDelegationTokenRequestProto.parser(), request).getToken());
    }

    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      String owner =
          findToken(context.getView()).isImported()
              ? principalMapper.getShortName(identifier.owner())
              : identifier.owner();
      if (!user.equals(owner) && !user.equals(identifier.renewer())) {
        throw new RemoteError(
            ErrorType.ACCESS_CONTROL,
            "User " + user + " is neither the token's owner nor its renewer");
      }
      edit.removeRecord(RECORD_TYPE, identifier.toKey());
      usage.removeToken(identifier);
      return new byte[0];
    }
  }
}
