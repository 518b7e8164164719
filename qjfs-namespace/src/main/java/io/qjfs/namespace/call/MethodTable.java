package io.qjfs.namespace.call;

import io.qjfs.protocol.wire.Protocols;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Client methods by protocol and name, and the active's background tasks. */
public class MethodTable {
  private final Map<String, Map<String, ClientMethod>> methodsByProtocol = new HashMap<>();
  private final List<BackgroundTask> backgroundTasks = new ArrayList<>();

  /** Adds or replaces a method. Call it before other threads use this table. */
  public void register(String protocol, String name, ClientMethod method) {
    methodsByProtocol.computeIfAbsent(protocol, _ -> new HashMap<>()).put(name, method);
  }

  /** Call it before other threads use this table. */
  public void addBackgroundTask(BackgroundTask task) {
    backgroundTasks.add(task);
  }

  public void registerRead(String name, ReadMethod method) {
    register(
        Protocols.CLIENT,
        name,
        (ReadMethod)
            (context, caller, request, reply) -> {
              context.allowSnapshotReads();
              method.execute(context, caller, request, reply);
            });
  }

  public void registerChange(String name, ChangeMethod.RequestParser parser) {
    register(Protocols.CLIENT, name, new ChangeMethod(parser));
  }

  /** Returns the method, or null if it is not supported. */
  public @Nullable ClientMethod find(String protocol, String name) {
    Map<String, ClientMethod> methods = methodsByProtocol.get(protocol);
    return methods == null ? null : methods.get(name);
  }

  protected List<BackgroundTask> getBackgroundTasks() {
    return backgroundTasks;
  }
}
