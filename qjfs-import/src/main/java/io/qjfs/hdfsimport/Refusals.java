package io.qjfs.hdfsimport;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Collects everything that prevents an import. Thread-safe. */
final class Refusals {
  private static final int MAX_EXAMPLE_COUNT = 10;

  private static final class Occurrences {
    final List<Long> inodeIds = new ArrayList<>();
    final List<String> texts = new ArrayList<>();
    long count;
  }

  private final Map<String, Occurrences> occurrencesByReason = new TreeMap<>();

  synchronized void addInode(String reason, long inodeId) {
    Occurrences occurrences = getOccurrences(reason);
    if (occurrences.count++ < MAX_EXAMPLE_COUNT) {
      occurrences.inodeIds.add(inodeId);
    }
  }

  synchronized void addText(String reason, String example) {
    Occurrences occurrences = getOccurrences(reason);
    if (occurrences.count++ < MAX_EXAMPLE_COUNT) {
      occurrences.texts.add(example);
    }
  }

  private Occurrences getOccurrences(String reason) {
    return occurrencesByReason.computeIfAbsent(reason, _ -> new Occurrences());
  }

  synchronized List<Long> getExampleInodeIds() {
    return occurrencesByReason.values().stream().flatMap(value -> value.inodeIds.stream()).toList();
  }

  synchronized List<ImportReport.Refusal> listRefusals(LongFunction<String> pathResolver) {
    List<ImportReport.Refusal> refusals = new ArrayList<>();
    occurrencesByReason.forEach(
        (reason, occurrences) -> {
          Stream<String> paths = occurrences.inodeIds.stream().map(pathResolver::apply).sorted();
          List<String> examples = Stream.concat(paths, occurrences.texts.stream()).toList();
          refusals.add(new ImportReport.Refusal(reason, occurrences.count, examples));
        });
    return refusals;
  }
}
