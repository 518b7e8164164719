package io.qjfs.common.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.Headers;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;

/** One request and its response. The methods follow those of HttpExchange. */
public final class SocketExchange implements AutoCloseable {
  /** Room for the longest query of fsck and a Kerberos ticket. */
  static final int MAX_HEAD_BYTES = 192 << 10;

  /** Counts toward that limit, which then also bounds the heap. */
  private static final int HEADER_OVERHEAD_BYTES = 256;

  private final Socket socket;
  private final InputStream input;
  private final OutputStream output;
  private final Headers requestHeaders = new Headers();
  private final Headers responseHeaders = new Headers();
  private final String method;
  private final URI uri;
  private final boolean supportsChunks;
  private int headBytes;
  private int responseCode = -1;
  private boolean isChunked;
  private boolean hasFixedLength;
  private long unreadBodyBytes;
  private long unsentBodyBytes = Long.MAX_VALUE;

  /** Reads the request line and the headers. */
  SocketExchange(Socket socket) throws IOException {
    this.socket = socket;
    input = new BufferedInputStream(socket.getInputStream());
    output = new BufferedOutputStream(socket.getOutputStream());
    try {
      String[] words = splitLine(readLine(), " ", 3);
      method = words[0];
      uri = URI.create(words[1]);
      supportsChunks = !words[2].equals("HTTP/1.0");
      for (String line = readLine(); !line.isEmpty(); line = readLine()) {
        String[] header = splitLine(line, ":", 2);
        requestHeaders.add(header[0], header[1].strip());
        headBytes += HEADER_OVERHEAD_BYTES;
      }
      unreadBodyBytes =
          Long.parseLong(requireNonNullElse(requestHeaders.getFirst("Content-Length"), "0"));
    } catch (ProtocolException | IllegalArgumentException e) {
      sendResponseHeaders(HttpURLConnection.HTTP_BAD_REQUEST, -1);
      throw e;
    }
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0 && headBytes == 0) {
        throw new EOFException("The client has closed the connection");
      }
      if (value < 0 || ++headBytes > MAX_HEAD_BYTES) {
        throw new ProtocolException("The request is incomplete after headBytes=" + headBytes);
      }
      line.append((char) value);
    }
    return line.toString().stripTrailing();
  }

  private static String[] splitLine(String line, String separator, int partCount)
      throws ProtocolException {
    String[] parts = line.split(separator, partCount);
    if (parts.length < partCount) {
      throw new ProtocolException("A line of the request lacks the separator '" + separator + "'");
    }
    return parts;
  }

  public String getRequestMethod() {
    return method;
  }

  public URI getRequestUri() {
    return uri;
  }

  public Headers getRequestHeaders() {
    return requestHeaders;
  }

  /** Returns the bytes that Content-Length announces. */
  InputStream getRequestBody() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (unreadBodyBytes <= 0) {
          return -1;
        }
        int count = input.read(bytes, offset, (int) Math.min(length, unreadBodyBytes));
        if (count < 0) {
          throw new EOFException("The request is incomplete: unreadBodyBytes=" + unreadBodyBytes);
        }
        unreadBodyBytes -= count;
        return count;
      }
    };
  }

  /** Requires TLS. */
  X500Principal getPeerSubject() throws IOException {
    return (X500Principal) ((SSLSocket) socket).getSession().getPeerPrincipal();
  }

  public InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) socket.getRemoteSocketAddress();
  }

  public Headers getResponseHeaders() {
    return responseHeaders;
  }

  /** Returns -1 before {@link #sendResponseHeaders}. */
  public int getResponseCode() {
    return responseCode;
  }

  /** A {@code bodyBytes} of 0 starts a body of unknown length, and -1 means none. */
  public void sendResponseHeaders(int statusCode, long bodyBytes) throws IOException {
    responseCode = statusCode;
    isChunked = bodyBytes == 0 && supportsChunks;
    if (!(socket instanceof SSLSocket)) {
      responseHeaders.set("Connection", "close");
    }
    if (isChunked) {
      responseHeaders.set("Transfer-Encoding", "chunked");
    } else if (bodyBytes != 0) {
      unsentBodyBytes = Math.max(0, bodyBytes);
      hasFixedLength = true;
      responseHeaders.set("Content-Length", Long.toString(unsentBodyBytes));
    }
    writeLine(
        "HTTP/1.1 " + statusCode + (statusCode == HttpURLConnection.HTTP_OK ? " OK" : " Error"));
    for (Map.Entry<String, List<String>> header : responseHeaders.entrySet()) {
      for (String value : header.getValue()) {
        writeLine(header.getKey() + ": " + value);
      }
    }
    writeLine("");
    output.flush();
  }

  public void sendBody(byte[] bytes) throws IOException {
    getResponseBody().write(bytes);
    output.flush();
  }

  OutputStream getResponseBody() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        unsentBodyBytes -= length;
        if (unsentBodyBytes < 0) {
          throw new IOException("The response is too long: excessBytes=" + -unsentBodyBytes);
        } else if (!isChunked) {
          output.write(bytes, offset, length);
        } else if (length > 0) {
          writeChunk(bytes, offset, length);
        }
      }

      @Override
      public void flush() throws IOException {
        output.flush();
      }
    };
  }

  private void writeChunk(byte[] bytes, int offset, int length) throws IOException {
    writeLine(Integer.toHexString(length));
    output.write(bytes, offset, length);
    writeLine("");
  }

  private void writeLine(String line) throws IOException {
    output.write((line + "\r\n").getBytes(ISO_8859_1));
  }

  /** Ends the response. */
  @Override
  public void close() throws IOException {
    if (isChunked) {
      writeChunk(new byte[0], 0, 0);
    }
    output.flush();
    if (hasFixedLength && unsentBodyBytes != 0) {
      throw new IOException("The response is incomplete: unsentBodyBytes=" + unsentBodyBytes);
    }
  }

  /** Closing with unread input would reset the connection, which can discard the response. */
  void waitForClientClose() throws IOException {
    socket.shutdownOutput();
    input.readNBytes(MAX_HEAD_BYTES);
  }
}
