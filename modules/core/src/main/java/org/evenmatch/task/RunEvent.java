package org.evenmatch.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a run's timeline, at {@code time} milliseconds since 1970.
 *
 * @param takeover true for the retry by which a new leader goes on with a run, and otherwise null
 */
public record RunEvent(
    long time,
    Type type,
    String text,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean takeover) {
  public RunEvent(long time, Type type, String text) {
    this(time, type, text, null);
  }

  public static RunEvent takeoverAt(long time) {
    return new RunEvent(
        time, Type.RETRY, "a new leader took over, and repeats any work that was lost", true);
  }

  /** The text of the first three is the name of the phase or stage. */
  public enum Type {
    PHASE,
    STAGE_STARTED,
    STAGE_ENDED,
    RETRY
  }

  /** The phase that a timeline has reached, or an empty text. */
  public static String lastPhase(List<RunEvent> timeline) {
    List<RunEvent> phases = phases(timeline);
    return phases.isEmpty() ? "" : phases.getLast().text();
  }

  /** How long each phase of a timeline took, in order, if the last lasted until {@code end}. */
  public static Map<String, Double> phaseSeconds(List<RunEvent> timeline, long end) {
    List<RunEvent> phases = phases(timeline);
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (int i = 0; i < phases.size(); i++) {
      long until = i + 1 < phases.size() ? phases.get(i + 1).time() : end;
      seconds.put(phases.get(i).text(), seconds(phases.get(i).time(), until));
    }
    return seconds;
  }

  public static double seconds(long from, long until) {
    return Math.max(0, until - from) / 1e3;
  }

  private static List<RunEvent> phases(List<RunEvent> timeline) {
    return timeline.stream().filter(event -> event.type() == Type.PHASE).toList();
  }
}
