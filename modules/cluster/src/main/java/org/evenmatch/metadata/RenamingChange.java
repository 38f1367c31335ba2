package org.evenmatch.metadata;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * The renamings that a batch or an undo makes, with what a node has read from their tables.
 *
 * @param overridden the new ids of the records that decisions name. A resting id that a record
 *     takes is there under itself.
 * @param seen the position at which the node listed those records
 * @param ends the new hashes of the {@link FileEnds} that the source's batches keep, or null if
 *     they are too many
 */
public record RenamingChange(
    List<Renaming> steps, Map<String, String> overridden, long seen, @Nullable List<Long> ends) {
  public Stream<FileRef> files() {
    return steps.stream().flatMap(step -> step.files().stream());
  }

  public RenamingChange withFiles(Function<FileRef, FileRef> located) {
    return new RenamingChange(
        steps.stream().map(step -> step.withFiles(located)).toList(), overridden, seen, ends);
  }

  /** Whether it takes back just these steps. */
  public boolean undoes(List<RenamingLog.Step> done) {
    return steps.stream()
        .map(RenamingChange::bare)
        .toList()
        .equals(done.reversed().stream().map(step -> step.renaming().inverse()).toList());
  }

  /** Whether the node knew of every decision on a source's records. */
  public boolean isCurrent(DatasetTable table, String dataset, @Nullable String source) {
    return table.overrides().named(dataset, source, seen).isEmpty();
  }

  /**
   * Throws if the decisions cannot follow, and changes nothing. The result applies it all, once the
   * batch or the undo has taken its position.
   */
  public Runnable prepare(DatasetTable table, String dataset, boolean undoes) {
    LongConsumer decisions = table.overrides().prepareRenaming(dataset, overridden, undoes);
    return () -> {
      for (Renaming step : steps) {
        table.renamings().add(dataset, new RenamingLog.Step(table.sequence(), bare(step)));
      }
      table.renameOverrides(dataset, decisions);
      String source = steps.getFirst().source();
      if (source != null && !List.of().equals(ends)) {
        table.batches(dataset).addEnds(source, ends);
      }
    };
  }

  private static Renaming bare(Renaming step) {
    return step.withFiles(file -> file.heldBy(List.of()));
  }
}
