package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.protocol.wire.RemoteError;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.Descriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FieldDescriptor;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.UnknownFieldSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The RPC server bounds the queued changes by the size of their requests. */
class QueuedChangeMemoryTest {
  private static final int FIELD_COUNT = 5000;
  private static final int CHANGE_COUNT = 200;
  private static final double MAX_HEAP_BYTES_PER_REQUEST_BYTE = 1.5;

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void changeRetainsLittleMoreThanItsRequest() {
    Map<String, Double> ratios = new TreeMap<>();
    for (String name : NamespaceFixture.getClientMethodNames()) {
      if (namespace.findMethod(name) instanceof ChangeMethod method) {
        generateRequests(NamespaceFixture.getDescriptor(name).getInputType())
            .forEach(
                (field, request) ->
                    ratios.put(name + "." + field, measureHeapRatio(method, request)));
      }
    }
    assertThat(ratios).containsKeys("concat.srcs", "setTimes.unknown");
    assertThat(ratios.entrySet())
        .filteredOn(entry -> entry.getValue() > MAX_HEAP_BYTES_PER_REQUEST_BYTE)
        .isEmpty();
  }

  @Test
  void changeWithADeepPathRetainsLittleMoreThanItsRequest() {
    byte[] request =
        NamespaceFixture.encodeRequest("delete", "src: '%s' recursive: false", "/a".repeat(10_000));
    assertThat(measureHeapRatio((ChangeMethod) namespace.findMethod("delete"), request))
        .as("heap ratio of a deep path")
        .isLessThan(MAX_HEAP_BYTES_PER_REQUEST_BYTE);
  }

  /** Returns the retained bytes per byte of {@code request}, or 0 if the request is refused. */
  private static double measureHeapRatio(ChangeMethod method, byte[] request) {
    try {
      List<Change> changes = new ArrayList<>(List.of(method.parse(ALICE, request)));
      long startBytes = measureLiveHeapBytes();
      for (int count = 0; count < CHANGE_COUNT; count++) {
        changes.add(method.parse(ALICE, request));
      }
      long retainedBytes = measureLiveHeapBytes() - startBytes;
      Reference.reachabilityFence(changes);
      return (double) retainedBytes / CHANGE_COUNT / request.length;
    } catch (RemoteError _) {
      return 0;
    }
  }

  private static long measureLiveHeapBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  /** Returns a request with many unknown fields, and one with many values per repeated field. */
  private static Map<String, byte[]> generateRequests(Descriptor type) {
    var unknownFields = UnknownFieldSet.newBuilder();
    for (int index = 0; index < FIELD_COUNT; index++) {
      unknownFields.mergeVarintField(100 + index, 1);
    }
    Map<String, byte[]> requests = new TreeMap<>();
    requests.put(
        "unknown",
        createBuilder(type).setUnknownFields(unknownFields.build()).build().toByteArray());
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRepeated()) {
        var request = createBuilder(type);
        for (int count = 0; count < FIELD_COUNT; count++) {
          request.addRepeatedField(field, createValue(field));
        }
        requests.put(field.getName(), request.build().toByteArray());
      }
    }
    return requests;
  }

  private static DynamicMessage.Builder createBuilder(Descriptor type) {
    var builder = DynamicMessage.newBuilder(type);
    type.getFields().stream()
        .filter(FieldDescriptor::isRequired)
        .forEach(field -> builder.setField(field, createValue(field)));
    return builder;
  }

  private static Object createValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> createBuilder(field.getMessageType()).build();
      case STRING -> "/a";
      case ENUM -> field.getEnumType().getValues().getFirst();
      default -> field.getDefaultValue();
    };
  }
}
