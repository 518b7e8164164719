package io.qjfs.faulttests.history;

import static java.util.Objects.requireNonNull;

import io.qjfs.faulttests.history.ModelNode.Attribute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The sequential behavior of HDFS for a superuser. It shares no code with the servers. */
public final class NamespaceModel {
  /** The length of every committed block. */
  public static final long BLOCK_LENGTH = 1 << 20;

  public static final int ROOT_PERMISSION = 0755;

  static final ModelNode INITIAL_STATE = ModelNode.createDirectory(ROOT_PERMISSION);

  /** Stands for an ID that was allocated by a call without a reply. */
  static final long UNKNOWN_ID = 0;

  private static final int OWNER_WRITE_EXECUTE = 0300;
  private static final Result ACCESS_DENIED = new Result.Failure("AccessControlException");
  static final Result ALREADY_EXISTS = new Result.Failure("FileAlreadyExistsException");
  private static final Result NOT_A_DIRECTORY = new Result.Failure("PathIsNotDirectoryException");
  static final Result FILE_NOT_FOUND = new Result.Failure("FileNotFoundException");
  private static final Result IO_FAILURE = new Result.Failure("IOException");
  private static final Result NOT_EMPTY = new Result.Failure("PathIsNotEmptyDirectoryException");
  private static final Result PARENT_IS_FILE = new Result.Failure("ParentNotDirectoryException");

  record Transition(ModelNode state, Result expected) {}

  private NamespaceModel() {}

  /** Returns the possible effects of a call. A complete without a reply has two. */
  static List<Transition> listTransitions(ModelNode root, Call call) {
    Transition transition = applyCall(root, call);
    return call.hasUnknownResult() && call.operation() instanceof Operation.Complete complete
        ? List.of(transition, FileModel.applyDeferredComplete(root, complete, call.client()))
        : List.of(transition);
  }

  /** Applies a call. Only newly allocated IDs are taken from its result. */
  static Transition applyCall(ModelNode root, Call call) {
    long newId = call.result() instanceof Result.Allocated(long id) ? id : UNKNOWN_ID;
    return switch (call.operation()) {
      case Operation.Read read -> new Transition(root, applyRead(root, read));
      case Operation.Mkdirs mkdirs -> applyMkdirs(root, mkdirs);
      case Operation.Create create -> applyCreate(root, create, call.client(), newId);
      case Operation.Rename rename -> applyRename(root, rename);
      case Operation.Rename2 rename -> applyRename2(root, rename);
      case Operation.Delete delete -> applyDelete(root, delete);
      case Operation.AttributeChange change -> applyAttributeChange(root, change);
      case Operation.Append(var path) -> FileModel.applyAppend(root, path, call.client(), newId);
      case Operation.Truncate(var path, int blockCount) ->
          FileModel.applyTruncate(root, path, blockCount);
      case Operation.Concat(var path, var source) -> FileModel.applyConcat(root, path, source);
      case Operation.RecoverLease(var path) -> FileModel.applyRecoverLease(root, path);
      // Whether storage nodes are available and have reported is outside the model.
      case Operation.AddBlock _ when call.result().equals(Result.FALSE) ->
          new Transition(root, Result.FALSE);
      case Operation.Complete complete when call.result().equals(Result.FALSE) ->
          FileModel.applyDeferredComplete(root, complete, call.client());
      case Operation.Write write -> FileModel.applyWrite(root, write, call.client(), newId);
    };
  }

  static boolean matchesResult(Result expected, Result actual) {
    if (expected instanceof Result.Statuses(var expectedStatuses)
        && actual instanceof Result.Statuses(var actualStatuses)) {
      return matchesList(expectedStatuses, actualStatuses, NamespaceModel::matchesStatus);
    }
    if (expected instanceof Result.Blocks(var expectedIds, boolean expectedOpen)
        && actual instanceof Result.Blocks(var actualIds, boolean actualOpen)) {
      return expectedOpen == actualOpen
          && matchesList(expectedIds, actualIds, NamespaceModel::matchesId);
    }
    return actual instanceof Result.Unknown || expected.equals(actual);
  }

  private static boolean matchesStatus(Result.Status expected, Result.Status actual) {
    return expected.name().equals(actual.name())
        && matchesId(expected.fileId(), actual.fileId())
        && expected.permission() == actual.permission()
        && expected.tag() == actual.tag()
        && expected.length() == actual.length();
  }

  private static boolean matchesId(long expected, long actual) {
    return expected == actual || (expected == UNKNOWN_ID && actual > 0);
  }

  private static <T> boolean matchesList(
      List<T> expected, List<T> actual, BiPredicate<T, T> matcher) {
    boolean matches = expected.size() == actual.size();
    for (int index = 0; matches && index < expected.size(); index++) {
      matches = matcher.test(expected.get(index), actual.get(index));
    }
    return matches;
  }

  private static Result applyRead(ModelNode root, Operation.Read read) {
    ModelNode node = root.findNode(read.path());
    if (node == null) {
      return switch (read) {
        case Operation.GetFileInfo _ -> Result.NOT_FOUND;
        case Operation.GetListing _ -> getMissingPathResult(root, read.path(), Result.NOT_FOUND);
        case Operation.GetContentSummary _,
            Operation.GetBlockLocations _,
            Operation.GetAcl _,
            Operation.GetXattr _ ->
            getMissingPathResult(root, read.path(), FILE_NOT_FOUND);
      };
    }
    return switch (read) {
      case Operation.GetListing _ when node.isDirectory() ->
          new Result.Statuses(
              node.children().entrySet().stream()
                  .sorted(Map.Entry.comparingByKey())
                  .map(entry -> getStatus(entry.getKey(), entry.getValue()))
                  .toList());
      case Operation.GetListing _, Operation.GetFileInfo _ ->
          new Result.Statuses(List.of(getStatus("", node)));
      case Operation.GetContentSummary _ -> computeSummary(node);
      case Operation.GetAcl _ -> new Result.Value(node.getAttribute(Attribute.ACL_USER));
      case Operation.GetXattr _ -> new Result.Value(node.getAttribute(Attribute.XATTR));
      case Operation.GetBlockLocations _ ->
          node.isDirectory() ? FILE_NOT_FOUND : new Result.Blocks(node.blockIds(), node.isOpen());
    };
  }

  private static Transition applyMkdirs(ModelNode root, Operation.Mkdirs mkdirs) {
    ModelNode existing = root.findNode(mkdirs.path());
    if (existing != null) {
      return new Transition(root, existing.isDirectory() ? Result.TRUE : ALREADY_EXISTS);
    }
    ModelNode directory = ModelNode.createDirectory(mkdirs.permission());
    return insertNode(root, mkdirs.path(), directory, mkdirs.createParent(), Result.TRUE);
  }

  private static Transition applyCreate(
      ModelNode root, Operation.Create create, String client, long fileId) {
    ModelNode existing = root.findNode(create.path());
    if (existing != null && (existing.isDirectory() || !create.overwrite())) {
      return new Transition(
          root, existing.isOpen() ? FileModel.getLeaseConflict(existing) : ALREADY_EXISTS);
    }
    ModelNode file = ModelNode.createFile(fileId, create.permission(), client);
    return insertNode(
        root, create.path(), file, create.createParent(), new Result.Allocated(fileId));
  }

  private static Transition insertNode(
      ModelNode root, List<String> path, ModelNode node, boolean createParent, Result success) {
    if (root.hasFileAsAncestorOf(path)) {
      return new Transition(root, PARENT_IS_FILE);
    }
    if (!createParent && !root.hasParentOf(path)) {
      return new Transition(root, FILE_NOT_FOUND);
    }
    ModelNode state = root;
    ModelNode parent = root;
    for (int depth = 1; depth < path.size(); depth++) {
      ModelNode ancestor = parent.children().get(path.get(depth - 1));
      if (ancestor == null) {
        // Ancestors get the requested permission from mkdirs, and their parent's from create.
        int permission = node.isDirectory() ? node.permission() : parent.permission();
        ancestor = ModelNode.createDirectory(permission | OWNER_WRITE_EXECUTE);
        state = state.withNode(path.subList(0, depth), ancestor);
      }
      parent = ancestor;
    }
    return new Transition(state.withNode(path, node), success);
  }

  private static Transition applyRename(ModelNode root, Operation.Rename rename) {
    List<String> source = rename.path();
    List<String> destination = rename.destination();
    Result error = findRenamePathError(root, source, destination, Result.FALSE);
    if (error != null) {
      return new Transition(root, error);
    }
    ModelNode existing = root.findNode(destination);
    if (existing != null && existing.isDirectory()) {
      destination = appendElement(destination, source.getLast());
    }
    if (destination.equals(source)) {
      return new Transition(root, Result.TRUE);
    }
    boolean isRefused =
        isAncestor(source, destination)
            || root.findNode(destination) != null
            || !root.hasParentOf(destination);
    return isRefused ? new Transition(root, Result.FALSE) : moveNode(root, source, destination);
  }

  private static Transition applyRename2(ModelNode root, Operation.Rename2 rename) {
    Result error = findRenamePathError(root, rename.path(), rename.destination(), FILE_NOT_FOUND);
    if (error == null) {
      error = findRename2DestinationError(root, rename);
    }
    return error == null
        ? moveNode(root, rename.path(), rename.destination())
        : new Transition(root, error);
  }

  private static @Nullable Result findRenamePathError(
      ModelNode root, List<String> source, List<String> destination, Result missingSource) {
    if (root.hasFileAsAncestorOf(source)) {
      return ACCESS_DENIED;
    }
    if (root.hasFileAsAncestorOf(destination)) {
      return PARENT_IS_FILE;
    }
    return root.findNode(source) == null ? missingSource : null;
  }

  private static @Nullable Result findRename2DestinationError(
      ModelNode root, Operation.Rename2 rename) {
    if (rename.destination().equals(rename.path())) {
      return ALREADY_EXISTS;
    }
    if (isAncestor(rename.path(), rename.destination())) {
      return IO_FAILURE;
    }
    ModelNode existing = root.findNode(rename.destination());
    if (existing == null) {
      return root.hasParentOf(rename.destination()) ? null : FILE_NOT_FOUND;
    }
    if (existing.isDirectory() != requireNonNull(root.findNode(rename.path())).isDirectory()) {
      return IO_FAILURE;
    }
    if (!rename.overwrite()) {
      return ALREADY_EXISTS;
    }
    return existing.children().isEmpty() ? null : IO_FAILURE;
  }

  private static Transition moveNode(
      ModelNode root, List<String> source, List<String> destination) {
    return new Transition(
        root.withNode(source, null).withNode(destination, root.findNode(source)), Result.TRUE);
  }

  private static Transition applyDelete(ModelNode root, Operation.Delete delete) {
    ModelNode node = root.findNode(delete.path());
    if (node == null) {
      return new Transition(root, getMissingPathResult(root, delete.path(), Result.FALSE));
    }
    return delete.recursive() || node.children().isEmpty()
        ? new Transition(root.withNode(delete.path(), null), Result.TRUE)
        : new Transition(root, NOT_EMPTY);
  }

  private static Transition applyAttributeChange(ModelNode root, Operation.AttributeChange change) {
    ModelNode node = root.findNode(change.path());
    if (node == null) {
      return new Transition(root, getMissingPathResult(root, change.path(), FILE_NOT_FOUND));
    }
    boolean hasXattr = node.getAttribute(Attribute.XATTR) != 0;
    Result result =
        switch (change) {
          case Operation.SetQuota _ when !node.isDirectory() -> NOT_A_DIRECTORY;
          case Operation.SetXattr set when hasXattr && !set.replace() -> IO_FAILURE;
          case Operation.RemoveXattr _ when !hasXattr -> IO_FAILURE;
          default -> Result.TRUE;
        };
    return new Transition(
        result.equals(Result.TRUE)
            ? root.withNode(change.path(), changeAttribute(node, change))
            : root,
        result);
  }

  private static ModelNode changeAttribute(ModelNode node, Operation.AttributeChange change) {
    return switch (change) {
      case Operation.SetPermission(_, int permission) -> node.withPermission(permission);
      case Operation.SetTag(_, long tag) -> node.withAttribute(Attribute.TAG, tag);
      case Operation.SetQuota(_, long quota) -> node.withAttribute(Attribute.QUOTA, quota);
      case Operation.SetAcl(_, long user) ->
          node.withAttribute(Attribute.ACL_USER, user).withPermission(0750);
      case Operation.RemoveAcl _ when node.getAttribute(Attribute.ACL_USER) == 0 -> node;
      // The group bits held the mask, and revert to the ACL's empty group entry.
      case Operation.RemoveAcl _ ->
          node.withAttribute(Attribute.ACL_USER, 0).withPermission(node.permission() & 0707);
      case Operation.SetXattr set -> node.withAttribute(Attribute.XATTR, set.value());
      case Operation.RemoveXattr _ -> node.withAttribute(Attribute.XATTR, 0);
    };
  }

  static Result getMissingPathResult(ModelNode root, List<String> path, Result usual) {
    return root.hasFileAsAncestorOf(path) ? ACCESS_DENIED : usual;
  }

  private static Result.Status getStatus(String name, ModelNode node) {
    return new Result.Status(
        name, node.fileId(), node.permission(), node.getAttribute(Attribute.TAG), node.getLength());
  }

  private static Result.Summary computeSummary(ModelNode node) {
    long directoryCount = node.isDirectory() ? 1 : 0;
    long fileCount = 1 - directoryCount;
    long length = node.getLength();
    for (ModelNode child : node.children().values()) {
      Result.Summary summary = computeSummary(child);
      fileCount += summary.fileCount();
      directoryCount += summary.directoryCount();
      length += summary.length();
    }
    return new Result.Summary(
        fileCount, directoryCount, length, node.getAttribute(Attribute.QUOTA));
  }

  private static boolean isAncestor(List<String> ancestor, List<String> path) {
    return path.size() > ancestor.size() && path.subList(0, ancestor.size()).equals(ancestor);
  }

  /** Returns a new list of {@code elements} followed by {@code element}. */
  public static <T> List<T> appendElement(List<T> elements, T element) {
    List<T> result = new ArrayList<>(elements);
    result.add(element);
    return result;
  }
}
