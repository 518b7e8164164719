package io.qjfs.protocol.auth;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads group memberships from the C library's name service (files, LDAP, SSSD) on Linux. */
@SuppressWarnings("restricted")
final class SystemGroups implements GroupResolver.GroupSource {
  private static final int ENOENT = 2;
  private static final int ERANGE = 34;

  /** At least the size of struct passwd and of struct group on 64-bit Linux. */
  private static final int STRUCT_BYTES = 64;

  private static final int PASSWD_GID_OFFSET = 20;
  private static final long INITIAL_BUFFER_BYTES = 4 << 10;
  private static final long MAX_BUFFER_BYTES = 64 << 20;
  private static final int INITIAL_GROUP_COUNT = 64;

  private static final MethodHandle GETPWNAM_R =
      linkFunction("getpwnam_r", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle GETGRGID_R =
      linkFunction("getgrgid_r", JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle GETGRNAM_R =
      linkFunction("getgrnam_r", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle GETGROUPLIST =
      linkFunction("getgrouplist", ADDRESS, JAVA_INT, ADDRESS, ADDRESS);

  @FunctionalInterface
  private interface NativeCall {
    int invoke() throws Throwable;
  }

  /** A reentrant lookup function with its key bound. Returns an errno value. */
  @FunctionalInterface
  private interface EntryLookup {
    int invoke(MemorySegment entry, MemorySegment buffer, MemorySegment result) throws Throwable;
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return Libc.linkFunction(name, FunctionDescriptor.of(JAVA_INT, parameters));
  }

  @Override
  public Set<String> lookUpGroups(String user) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(user);
      MemorySegment passwd =
          findEntry(
              arena,
              (entry, buffer, result) ->
                  (int) GETPWNAM_R.invokeExact(name, entry, buffer, buffer.byteSize(), result));
      if (passwd == null) {
        // The module of SSSD also answers "not found" while its daemon is down.
        return Set.of(Caller.UNKNOWN_GROUPS);
      }
      Set<String> groups = new LinkedHashSet<>();
      for (int groupId : listGroupIds(arena, name, passwd.get(JAVA_INT, PASSWD_GID_OFFSET))) {
        MemorySegment group =
            findEntry(
                arena,
                (entry, buffer, result) ->
                    (int)
                        GETGRGID_R.invokeExact(groupId, entry, buffer, buffer.byteSize(), result));
        groups.add(
            group == null
                ? Caller.UNKNOWN_GROUPS
                : group.get(ADDRESS, 0).reinterpret(MAX_BUFFER_BYTES).getString(0));
      }
      if (groups.contains(Caller.UNKNOWN_GROUPS)) {
        groups.add(GroupResolver.NAMELESS_GROUP);
      }
      return groups;
    }
  }

  @Override
  public boolean isGroupKnown(String group) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(group);
      return findEntry(
              arena,
              (entry, buffer, result) ->
                  (int) GETGRNAM_R.invokeExact(name, entry, buffer, buffer.byteSize(), result))
          != null;
    }
  }

  private static int callFunction(NativeCall call) {
    try {
      return call.invoke();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native function threw a checked exception", e);
    }
  }

  private static @Nullable MemorySegment findEntry(Arena arena, EntryLookup lookup)
      throws IOException {
    MemorySegment entry = arena.allocate(STRUCT_BYTES, Long.BYTES);
    MemorySegment result = arena.allocate(ADDRESS);
    int errno = ERANGE;
    for (long size = INITIAL_BUFFER_BYTES; errno == ERANGE && size <= MAX_BUFFER_BYTES; size *= 4) {
      // getString scans whole words, so the allocation extends past the last terminator.
      MemorySegment buffer = arena.allocate(size + Long.BYTES).asSlice(0, size);
      errno = callFunction(() -> lookup.invoke(entry, buffer, result));
    }
    if (errno != 0 && errno != ENOENT) {
      throw new IOException("The name service returned errno=" + errno);
    }
    return result.get(ADDRESS, 0).address() == 0 ? null : entry;
  }

  private static int[] listGroupIds(Arena arena, MemorySegment name, int primaryGroupId)
      throws IOException {
    MemorySegment count = arena.allocateFrom(JAVA_INT, INITIAL_GROUP_COUNT);
    while (true) {
      int capacity = count.get(JAVA_INT, 0);
      MemorySegment groupIds = arena.allocate(JAVA_INT, capacity);
      int status =
          callFunction(() -> (int) GETGROUPLIST.invokeExact(name, primaryGroupId, groupIds, count));
      int groupCount = count.get(JAVA_INT, 0);
      if (status >= 0) {
        return groupIds.asSlice(0, (long) groupCount * Integer.BYTES).toArray(JAVA_INT);
      }
      if (groupCount <= capacity) {
        throw new IOException("getgrouplist failed with capacity=" + capacity);
      }
    }
  }
}
