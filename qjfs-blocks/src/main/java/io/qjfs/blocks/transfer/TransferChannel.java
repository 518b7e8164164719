package io.qjfs.blocks.transfer;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Base64;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.DataTransferEncryptorMessageProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.DataTransferEncryptorMessageProto.DataTransferEncryptorStatus;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DataEncryptionKeyProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** The framing and the optional SASL layer of one data transfer connection. Not thread-safe. */
final class TransferChannel {
  private static final short PROTOCOL_VERSION = 28;
  private static final int SASL_MAGIC = 0xDEADBEEF;
  private static final int MAX_MESSAGE_BYTES = 64 << 10;
  private static final int MAX_WRAPPED_FRAME_BYTES = 17 << 20;

  private final DataOutputStream output;
  private DataInputStream input;

  /** Null unless the handshake has selected integrity or privacy. */
  private @Nullable SaslClient securityLayer;

  TransferChannel(Socket socket) throws IOException {
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  DataInputStream getInput() {
    return input;
  }

  void authenticateWithToken(TokenProto token) throws IOException {
    runHandshake(encodeBase64(token.getIdentifier()), token.getPassword());
  }

  void authenticateWithKey(DataEncryptionKeyProto key) throws IOException {
    runHandshake(
        key.getKeyId() + " " + key.getBlockPoolId() + " " + encodeBase64(key.getNonce()),
        key.getEncryptionKey());
  }

  private void runHandshake(String userName, ByteString password) throws IOException {
    CallbackHandler credentials =
        callbacks -> {
          for (Callback callback : callbacks) {
            switch (callback) {
              case NameCallback name -> name.setName(userName);
              case PasswordCallback secret ->
                  secret.setPassword(encodeBase64(password).toCharArray());
              case RealmCallback realm -> realm.setText(realm.getDefaultText());
              default -> throw new UnsupportedCallbackException(callback);
            }
          }
        };
    SaslClient client =
        requireNonNull(
            Sasl.createSaslClient(
                new String[] {"DIGEST-MD5"},
                null,
                "hdfs",
                "0",
                Map.of(Sasl.QOP, "auth-conf,auth-int,auth"),
                credentials));
    output.writeInt(SASL_MAGIC);
    byte[] payload = new byte[0];
    while (!client.isComplete()) {
      DataTransferEncryptorMessageProto.newBuilder()
          .setStatus(DataTransferEncryptorStatus.SUCCESS)
          .setPayload(ByteString.copyFrom(payload))
          .build()
          .writeDelimitedTo(output);
      output.flush();
      var challenge = readMessage(DataTransferEncryptorMessageProto.parser());
      if (challenge.getStatus() != DataTransferEncryptorStatus.SUCCESS) {
        throw new IOException(
            "The node refuses the SASL handshake: status=" + challenge.getStatus());
      }
      payload = client.evaluateChallenge(challenge.getPayload().toByteArray());
    }
    if (!"auth".equals(client.getNegotiatedProperty(Sasl.QOP))) {
      securityLayer = client;
      input = new DataInputStream(new UnwrappingStream(input, client));
    }
  }

  private static String encodeBase64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  void sendRequest(byte opcode, MessageLite request) throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    new DataOutputStream(frame).writeShort(PROTOCOL_VERSION);
    frame.write(opcode);
    request.writeDelimitedTo(frame);
    byte[] bytes = frame.toByteArray();
    if (securityLayer != null) {
      bytes = securityLayer.wrap(bytes, 0, bytes.length);
      output.writeInt(bytes.length);
    }
    output.write(bytes);
    output.flush();
  }

  <T> T readMessage(Parser<T> parser) throws IOException {
    int sizeBytes = CodedInputStream.readRawVarint32(input.readUnsignedByte(), input);
    return parser.parseFrom(readBytes(input, sizeBytes, MAX_MESSAGE_BYTES));
  }

  static byte[] readBytes(DataInputStream input, int sizeBytes, int maxBytes) throws IOException {
    if (sizeBytes < 0 || sizeBytes > maxBytes) {
      throw new IOException("Invalid frame: sizeBytes=%d, limit=%d".formatted(sizeBytes, maxBytes));
    }
    byte[] bytes = new byte[sizeBytes];
    input.readFully(bytes);
    return bytes;
  }

  /** Decodes length-prefixed SASL frames. The end of the source is an {@code EOFException}. */
  private static final class UnwrappingStream extends InputStream {
    private final DataInputStream source;
    private final SaslClient client;
    private ByteArrayInputStream frame = new ByteArrayInputStream(new byte[0]);

    UnwrappingStream(DataInputStream source, SaslClient client) {
      this.source = source;
      this.client = client;
    }

    @Override
    public int read() throws IOException {
      return getNonemptyFrame().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return length == 0 ? 0 : getNonemptyFrame().read(buffer, offset, length);
    }

    private InputStream getNonemptyFrame() throws IOException {
      while (frame.available() == 0) {
        byte[] wrapped = readBytes(source, source.readInt(), MAX_WRAPPED_FRAME_BYTES);
        frame = new ByteArrayInputStream(client.unwrap(wrapped, 0, wrapped.length));
      }
      return frame;
    }
  }
}
