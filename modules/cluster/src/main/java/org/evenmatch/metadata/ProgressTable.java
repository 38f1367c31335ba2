package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * How far the feed of each source has come, as marks that only its client understands. They change
 * in the log entry of a batch, and go back with its undo. They lie beside the batches, so no
 * compaction touches them.
 */
public final class ProgressTable {
  public static final int MOST_MARKS = 10_000;

  private static final int MARKS_A_STEP = 100;
  private static final Pattern MARK = Pattern.compile("[\\w-]{1,32}=[\\w.:-]{0,96}");

  /**
   * What a batch does to its source's marks.
   *
   * @param after the {@link Progress#version} for which the batch was chosen
   * @param marks an empty value removes its mark
   */
  public record Step(long after, Map<String, String> marks) {
    /** Takes each mark as NAME=VALUE. */
    public static Step parse(long after, List<String> texts) {
      if (texts.size() > MARKS_A_STEP || !texts.stream().allMatch(MARK.asMatchPredicate())) {
        throw Failure.badInput(
            "a batch takes up to %d marks, each of the form %s".formatted(MARKS_A_STEP, MARK));
      }
      Map<String, String> marks = new TreeMap<>();
      texts.stream().map(text -> text.split("=", -1)).forEach(pair -> marks.put(pair[0], pair[1]));
      return new Step(after, marks);
    }
  }

  /**
   * The marks of one source.
   *
   * @param version the position of their last change, or 0
   * @param marks the oldest first
   * @param undo the values that an undo of the source gives back
   */
  public record Progress(long version, Map<String, String> marks, Map<String, String> undo) {
    public Progress {
      marks = new LinkedHashMap<>(marks);
      undo = new TreeMap<>(undo);
    }

    private Progress with(Map<String, String> changes, long position) {
      Progress next = new Progress(position, marks, undo);
      changes.forEach(
          (name, value) -> {
            String old = next.marks.remove(name);
            next.undo.putIfAbsent(name, old == null ? "" : old);
            if (!value.isEmpty()) {
              next.marks.put(name, value);
            }
          });
      return next;
    }
  }

  /** Under DATASET/SOURCE. */
  private final TreeMap<String, Progress> sources;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  ProgressTable(Map<String, Progress> sources) {
    this.sources = new TreeMap<>(sources);
  }

  @JsonValue
  Map<String, Progress> all() {
    return sources;
  }

  public Progress of(String dataset, @Nullable String source) {
    Progress found = source == null ? null : sources.get(key(dataset, source));
    return found == null ? new Progress(0, Map.of(), Map.of()) : found;
  }

  /**
   * Throws BAD_INPUT if the step is stale or over the limit, and changes nothing. The result
   * applies it, once its batch has taken its position.
   */
  public Runnable prepare(DatasetTable table, String dataset, @Nullable String source, Step step) {
    if (source == null) {
      throw Failure.badInput("a batch with marks needs a source");
    }
    Progress now = of(dataset, source);
    if (now.version != step.after) {
      throw Failure.badInput(
          "the progress of %s has changed since it was read; nothing was changed"
              .formatted(source));
    }
    Progress next = now.with(step.marks, 0);
    if (Math.max(next.marks.size(), next.undo.size()) > MOST_MARKS) {
      throw Failure.badInput(
          "%s is at the limit of %,d synced files; move old ones out of its folders"
              .formatted(source, MOST_MARKS));
    }
    return () ->
        sources.put(key(dataset, source), of(dataset, source).with(step.marks, table.sequence()));
  }

  /** A new batch has put the earlier ones beyond the reach of an undo. */
  void settle(String dataset, String source) {
    Progress now = sources.get(key(dataset, source));
    if (now != null) {
      now.undo.clear();
    }
  }

  void undo(String dataset, String source, long position) {
    sources.computeIfPresent(key(dataset, source), (_, now) -> now.with(now.undo, position));
    settle(dataset, source);
  }

  void drop(String dataset) {
    // The character 0 follows the slash.
    sources.subMap(dataset + "/", dataset + "0").clear();
  }

  private static String key(String dataset, String source) {
    return dataset + "/" + source;
  }
}
