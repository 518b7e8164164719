package io.qjfs.cli.support;

/** The exit codes of every command. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;

  /** Invalid arguments or configuration: repeating the command cannot help. */
  public static final int USAGE = 2;

  /** The command ran, and its check found a problem. */
  public static final int CHECK_FAILED = 3;

  private ExitCodes() {}
}
