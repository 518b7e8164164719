package io.qjfs.harness;

import java.net.InetSocketAddress;
import java.util.List;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The output of a launcher's {@code status --json}. {@code active} is null without an active. */
public record ClusterStatus(@Nullable String active, List<Node> nodes) {
  public static final String NAMESPACE_ROLE = "namespace";
  public static final String JOURNAL_ROLE = "journal";
  public static final String STORAGE_ROLE = "storage";

  /** One process. {@code json} also has the fields that only one launcher prints. */
  public record Node(String id, String role, String state, String address, JsonNode json) {
    public InetSocketAddress getSocketAddress() {
      return NetUtils.createSocketAddr(address);
    }

    /** Returns whether the node serves, is ready to take over, or votes. */
    public boolean isReady() {
      return state.equals("active") || state.equals("standby") || state.equals("up");
    }

    @Override
    public String toString() {
      return id + "=" + state;
    }
  }

  static ClusterStatus parseJson(String text) {
    JsonNode root = JsonMapper.shared().readTree(text);
    List<Node> nodes = root.required("nodes").valueStream().map(ClusterStatus::parseNode).toList();
    return new ClusterStatus(
        root.hasNonNull("active") ? root.get("active").asString() : null, nodes);
  }

  private static Node parseNode(JsonNode json) {
    return new Node(
        json.required("id").asString(),
        json.required("role").asString(),
        json.required("state").asString(),
        json.required("address").asString(),
        json);
  }

  public Node getNode(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No node with id=" + id + " in " + nodes));
  }

  public List<Node> getNodes(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }

  /** Returns the IDs of the namespace servers that are ready to take over. */
  public List<String> getStandbyIds() {
    return nodes.stream().filter(node -> node.state().equals("standby")).map(Node::id).toList();
  }

  /** Returns whether there is exactly one active and every node is ready. */
  public boolean isHealthy() {
    return nodes.stream().filter(node -> node.state().equals("active")).count() == 1
        && nodes.stream().allMatch(Node::isReady);
  }
}
