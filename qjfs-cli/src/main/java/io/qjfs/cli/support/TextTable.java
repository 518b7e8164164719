package io.qjfs.cli.support;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Left-aligned columns. The last cell of a row does not widen its column. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headings) {
    columnWidths = new int[headings.length];
    addRow((Object[]) headings);
  }

  public void addRow(Object... cells) {
    List<String> row = Stream.of(cells).map(String::valueOf).toList();
    for (int index = 0; index < row.size() - 1; index++) {
      columnWidths[index] = Math.max(columnWidths[index], row.get(index).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      for (int index = 0; index < row.size() - 1; index++) {
        text.append(row.get(index)).repeat(' ', columnWidths[index] - row.get(index).length() + 2);
      }
      text.append(row.getLast()).append('\n');
    }
    return text.toString();
  }
}
