package io.qjfs.blocks.node;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.UUID;

/**
 * A storage node process whose first full report a server has applied, as another server copies it.
 *
 * @param clientId the RPC client ID of its registration
 * @param processId the result of {@link NodeReportState#findProcessId}
 */
public record ReportedProcess(UUID clientId, UUID processId, NodeProcess process) {
  public void writeTo(DataOutput output) throws IOException {
    writeId(output, clientId);
    writeId(output, processId);
    process.writeTo(output);
  }

  public static ReportedProcess readFrom(DataInput input) throws IOException {
    UUID clientId = readId(input);
    return new ReportedProcess(clientId, readId(input), NodeProcess.readFrom(input, clientId));
  }

  private static void writeId(DataOutput output, UUID id) throws IOException {
    output.writeLong(id.getMostSignificantBits());
    output.writeLong(id.getLeastSignificantBits());
  }

  private static UUID readId(DataInput input) throws IOException {
    return new UUID(input.readLong(), input.readLong());
  }
}
