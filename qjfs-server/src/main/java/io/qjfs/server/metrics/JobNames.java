package io.qjfs.server.metrics;

import io.qjfs.protocol.auth.CallerContext;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reduces a caller context to the part that all calls of a job share. */
final class JobNames {
  private static final int MAX_LENGTH = 128;

  /** What Apache's Router puts before the client's own context. */
  private static final Pattern ROUTER_FIELDS =
      Pattern.compile("(?:(?:client(?:Ip|Port|Id|CallId)|realUser):[\\w.:%@/-]*\\W*)+");

  /** The start of the context of a Spark or MapReduce task. */
  private static final Pattern JOB_OF_TASK =
      Pattern.compile("SPARK_TASK_.*?(?=_JId_)|mr_attempt_\\d+_\\d+(?=_[mr]_)", Pattern.DOTALL);

  private JobNames() {}

  /** Returns the empty string if the client has set no context. */
  static String extractJobName(CallerContext context) {
    String text = context.text();
    if (context.clientAddress() != null) {
      Matcher fields = ROUTER_FIELDS.matcher(text);
      text = fields.lookingAt() ? text.substring(fields.end()) : text;
    }
    Matcher job = JOB_OF_TASK.matcher(text);
    String name = job.lookingAt() ? job.group() : text;
    return name.length() <= MAX_LENGTH
        ? name
        : name.substring(
            0, MAX_LENGTH - (Character.isLowSurrogate(name.charAt(MAX_LENGTH)) ? 1 : 0));
  }
}
