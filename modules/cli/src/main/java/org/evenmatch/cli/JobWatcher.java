package org.evenmatch.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import tools.jackson.databind.JsonNode;

/**
 * Waits for a job's end. On a terminal it shows a progress bar; elsewhere only what holds it up.
 */
final class JobWatcher {
  /** A job outlives a restart of the whole cluster, so waiting for it should too. */
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final int BAR_WIDTH = 24;

  /** Java can only tell whether input and output both are a terminal, so the launcher checks. */
  private static final boolean TERMINAL = Boolean.getBoolean("evenmatch.terminal");

  private JobWatcher() {}

  /** Returns once the job has committed, and throws if it ends otherwise. */
  static void await(Client client, String job) {
    String holdUp = "";
    JsonNode status;
    try {
      for (status = poll(client, job, 0);
          isActive(status);
          status = poll(client, job, status.path("seconds").asDouble(0))) {
        String now = status.path("waiting_for").asString("");
        if (!now.isEmpty() && !now.equals(holdUp)) {
          redraw("");
          Display.note(job + " waits: " + now);
        }
        holdUp = now;
        redraw(bar(status));
      }
    } finally {
      redraw("");
    }
    switch (status.path("state").asString()) {
      case "committed" ->
          Display.note(
              job + " committed in " + Display.decimal(status.path("seconds").asDouble()) + " s.");
      case "cancelled" -> throw new Failure(Failure.Kind.JOB_ENDED, job + " was cancelled");
      default ->
          throw new Failure(
              Failure.Kind.JOB_ENDED, job + " failed: " + status.path("error").asString(""));
    }
  }

  /**
   * Answers as soon as the job ends. Each poll costs the leader, so a long job's bar moves less
   * often.
   */
  private static JsonNode poll(Client client, String job, double secondsSoFar) {
    double wait = TERMINAL ? Math.min(2, 0.5 + secondsSoFar / 20) : 5;
    return client.json(ApiCall.get("jobs", job).with("wait", wait));
  }

  private static boolean isActive(JsonNode status) {
    return Set.of("queued", "running").contains(status.path("state").asString());
  }

  private static String bar(JsonNode status) {
    String phase = status.path("phase").asString("");
    String line =
        bar(
            phase.isEmpty() ? status.path("state").asString() : phase,
            status.path("progress").asDouble(0),
            status.path("seconds").asDouble(0));
    return status.hasNonNull("seconds_left")
        ? line
            + ", about "
            + Math.round(Math.ceil(status.path("seconds_left").asDouble()))
            + " s left"
        : line;
  }

  static String bar(String phase, double progress, double seconds) {
    return String.format(
        Locale.ROOT,
        "%-8s |%s| %3.0f%%  %.0f s",
        phase,
        Display.bar(progress, BAR_WIDTH),
        100 * progress,
        seconds);
  }

  static void redraw(String line) {
    if (TERMINAL) {
      System.err.print("\r" + line + "\033[K");
    }
  }
}
