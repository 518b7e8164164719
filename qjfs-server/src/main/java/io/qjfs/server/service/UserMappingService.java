package io.qjfs.server.service;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.request.Limits;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.concurrent.Executor;
import org.apache.hadoop.tools.proto.GetUserMappingsProtocolProtos.GetGroupsForUserRequestProto;
import org.apache.hadoop.tools.proto.GetUserMappingsProtocolProtos.GetGroupsForUserResponseProto;

/** Serves {@code hdfs groups}. As in HDFS, any user may ask any server about any user. */
record UserMappingService(GroupResolver groups) {
  void handleCall(RpcCall call, Executor eventLoop) throws RemoteError {
    if (!call.getMethod().equals("getGroupsForUser")) {
      throw new RemoteError(
          ErrorType.NO_SUCH_METHOD, "qjfs does not support the method " + call.getMethod());
    }
    var request = parseMessage(GetGroupsForUserRequestProto.parser(), call.getRequest());
    Limits.checkIdentifier("user", request.getUserBytes().size());
    if (request.getUser().isEmpty()) {
      throw new RemoteError(ErrorType.ILLEGAL_ARGUMENT, "The user name is empty");
    }
    var _ =
        groups
            .listGroups(request.getUser())
            .thenAcceptAsync(
                names ->
                    call.sendReply(
                        GetGroupsForUserResponseProto.newBuilder().addAllGroups(names).build()),
                eventLoop);
  }
}
