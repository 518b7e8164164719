package io.qjfs.bench.scenario;

import io.qjfs.harness.Commands;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Injects faults into the machine of a namespace server, and ends them. */
interface ServerFaults {
  /** The actions, which docs/testing/benchmarks.md defines for a fault command. */
  enum Action {
    KILL,
    TERMINATE,
    KILL_ALL,
    START,
    FREEZE,
    RESUME,
    SILENCE,
    REBOOT,
    CUT_STORAGE,
    CUT_CLIENTS,
    DELAY,
    HEAL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Does the preparations that must not count toward the fault's time, and returns the action. */
  Runnable prepareAction(Action action, String id);

  /** Runs the shell command {@code command} with the action and the server ID as arguments. */
  static ServerFaults createForCommand(String command) {
    return (action, id) ->
        () ->
            Commands.runCommand(
                    List.of("sh", "-c", command + " \"$@\"", "sh", action.toString(), id), Map.of())
                .getOutputOrThrow();
  }
}
