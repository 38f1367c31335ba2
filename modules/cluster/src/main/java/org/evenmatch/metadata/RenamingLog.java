package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * The renamings of all data sets, in the order of time. An undo adds the inverse of what it takes
 * back. Each stays for as long as an undo can reach it, or an older snapshot is pinned, which a
 * publication may have to be paired with.
 */
public final class RenamingLog {
  /** A renaming that holds from a position on. */
  public record Step(long position, Renaming renaming) {}

  private final TreeMap<String, List<Step>> steps;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  RenamingLog(Map<String, List<Step>> steps) {
    this.steps = new TreeMap<>(steps);
  }

  @JsonValue
  Map<String, List<Step>> all() {
    return steps;
  }

  public List<Step> of(String dataset) {
    return steps.getOrDefault(dataset, List.of());
  }

  public Stream<Renaming> of(String dataset, String source) {
    return of(dataset).stream().map(Step::renaming).filter(each -> source.equals(each.source()));
  }

  /** The renamings that one snapshot has had, and an earlier one has not. */
  public List<Renaming> between(String dataset, long earlier, long later) {
    return of(dataset).stream()
        .filter(step -> earlier < step.position && step.position <= later)
        .map(Step::renaming)
        .toList();
  }

  /** Those that an undo of a source would take back, oldest first. */
  public List<Step> undoable(String dataset, @Nullable String source, BatchList batches) {
    return of(dataset).stream()
        .filter(step -> Objects.equals(step.renaming.source(), source) && isUndoable(step, batches))
        .toList();
  }

  void add(String dataset, Step step) {
    steps.computeIfAbsent(dataset, _ -> new ArrayList<>()).add(step);
  }

  /** Forgets the steps that nothing needs, and returns the files that no other has. */
  List<String> takeUnneeded(String dataset, NavigableSet<Long> pinned, BatchList batches) {
    Set<String> unused = new LinkedHashSet<>(fileNames(dataset).toList());
    steps.computeIfPresent(
        dataset,
        (_, own) -> {
          own.removeIf(step -> pinned.lower(step.position) == null && !isUndoable(step, batches));
          return own.isEmpty() ? null : own;
        });
    fileNames(dataset).forEach(unused::remove);
    return List.copyOf(unused);
  }

  public Stream<String> fileNames(String dataset) {
    return of(dataset).stream().flatMap(step -> step.renaming.files().stream()).map(FileRef::name);
  }

  private static boolean isUndoable(Step step, BatchList batches) {
    String source = step.renaming.source();
    List<BatchList.Entry> own = source == null ? List.of() : batches.ownOf(source);
    return !own.isEmpty() && own.getLast().mayUndo() && own.getLast().replacedAt() <= step.position;
  }
}
