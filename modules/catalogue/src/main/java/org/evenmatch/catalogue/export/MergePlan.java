package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.job.DerivedField;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * What all tasks of a {@link MergeFlow} share.
 *
 * @param format the label of an {@link OutputFormat}
 * @param sources those of the snapshot
 * @param sourcesFrom see {@link org.evenmatch.catalogue.ChangeTimes#sourcesFrom}
 * @param fields the stored fields that the format needs
 * @param deletions whether a table has the columns for them
 * @param mayBeBrief the sources whose records need no original; "" stands for no source
 * @param placeholders the job's rules for them, if the format is a table's
 */
record MergePlan(
    String dataset,
    String format,
    List<String> prefer,
    Set<String> sources,
    Map<String, Long> sourcesFrom,
    List<String> fields,
    boolean deletions,
    MarcOptions marc,
    Set<String> mayBeBrief,
    Map<String, DerivedField> placeholders) {
  static final String DECISION = "merge";

  static MergePlan of(TaskContext context) {
    return context.decision(DECISION, MergePlan.class);
  }

  boolean isMarc() {
    return OutputFormat.named(format) instanceof OutputFormat.Marc;
  }

  EntityMerger merger(TaskContext context, Consumer<ByteSlice> frames) {
    Consumer<ByteWriter> pages =
        page -> frames.accept(ByteSlice.of(Compression.compressQuickly(page)));
    return OutputFormat.named(format) instanceof OutputFormat.Marc(MarcFormat form)
        ? new MarcMerger(context, this, form, pages)
        : new TableMerger(context, this, pages);
  }

  /** Null for a record without a source. */
  @Nullable String sourceOf(ByteSlice id) {
    String prefix = id.before(':').toString();
    return sources.contains(prefix) ? prefix : null;
  }

  /** Whether a name was that of a source when an entity last changed. */
  boolean wasSource(String name, long changed) {
    Long from = sourcesFrom.get(name);
    return from == null ? sources.contains(name) : from <= changed;
  }

  /** The place of a record's source among the preferred ones. All others share the last. */
  int preference(ByteSlice id) {
    int place = prefer.isEmpty() ? -1 : prefer.indexOf(id.before(':').toString());
    return place < 0 ? prefer.size() : place;
  }
}
