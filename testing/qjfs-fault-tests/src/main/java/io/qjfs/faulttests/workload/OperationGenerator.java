package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.NamespaceModel;
import io.qjfs.faulttests.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws operations on the 39 paths of up to three names below {@code directory}. */
record OperationGenerator(RandomGenerator random, String directory) {
  private static final List<String> WEIGHTED_NAMES = List.of("a", "a", "a", "b", "b", "c");
  private static final List<Integer> WEIGHTED_DEPTHS = List.of(1, 1, 1, 2, 2, 2, 3);

  /** Returns a read or a change. */
  Operation generateOperation() {
    List<String> path = generatePath();
    List<String> parent = List.copyOf(path.subList(0, path.size() - 1));
    int permission = random.nextInt(01000);
    return switch (random.nextInt(24)) {
      case 0, 1 -> new Operation.GetFileInfo(path);
      case 2, 3, 4, 5 -> new Operation.GetListing(parent);
      case 6 -> new Operation.GetContentSummary(parent);
      case 7 -> new Operation.GetBlockLocations(path);
      case 8, 9, 10 -> new Operation.Mkdirs(path, permission, random.nextInt(4) > 0);
      case 11, 12 ->
          new Operation.Create(path, permission, random.nextInt(4) > 0, random.nextBoolean());
      case 13 -> new Operation.Rename(path, generatePath());
      case 14 -> new Operation.Rename2(path, generatePath(), random.nextBoolean());
      case 15, 16 -> new Operation.Delete(path, random.nextInt(3) == 0);
      case 17 -> new Operation.SetPermission(path, permission);
      case 18 -> new Operation.SetTag(path, generateValue());
      case 19, 20 -> generateAttributeOperation(List.of(directory, path.get(1)));
      default -> generateFileOperation(path, parent);
    };
  }

  private Operation generateAttributeOperation(List<String> path) {
    return switch (random.nextInt(9)) {
      case 0 -> new Operation.SetQuota(path, generateValue());
      case 1 -> new Operation.SetAcl(path, generateValue());
      case 2 -> new Operation.RemoveAcl(path);
      case 3 -> new Operation.SetXattr(path, generateValue(), random.nextBoolean());
      case 4 -> new Operation.RemoveXattr(path);
      case 5, 6 -> new Operation.GetAcl(path);
      default -> new Operation.GetXattr(path);
    };
  }

  private Operation generateFileOperation(List<String> path, List<String> parent) {
    return switch (random.nextInt(4)) {
      case 0 -> new Operation.Append(path);
      case 1 -> new Operation.Truncate(path, random.nextInt(3));
      case 2 ->
          new Operation.Concat(
              path, NamespaceModel.appendElement(parent, chooseElement(WEIGHTED_NAMES)));
      default -> new Operation.RecoverLease(path);
    };
  }

  private long generateValue() {
    return random.nextInt(100_000, 1_000_000);
  }

  List<String> generatePath() {
    List<String> path = new ArrayList<>(List.of(directory));
    for (int depth = chooseElement(WEIGHTED_DEPTHS); depth > 0; depth--) {
      path.add(chooseElement(WEIGHTED_NAMES));
    }
    return List.copyOf(path);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
