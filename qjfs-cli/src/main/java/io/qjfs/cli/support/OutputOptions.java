package io.qjfs.cli.support;

import io.qjfs.common.admin.Json;
import picocli.CommandLine.Option;

/** The option that selects between text and JSON output. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean json;

  public void printResult(Object jsonValue, String text) {
    System.out.println(json ? Json.MAPPER.writeValueAsString(jsonValue) : text.stripTrailing());
  }
}
