package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * What all tasks of a {@link MergeFlow} share.
 *
 * @param format the label of an {@link OutputFormat}
 * @param sources those of the snapshot
 * @param fields the stored fields that the format needs
 * @param deletions whether a table has the columns for them
 * @param mayBeBrief the sources whose records need no original; "" stands for no source
 */
record MergePlan(
    String dataset,
    String format,
    List<String> prefer,
    Set<String> sources,
    List<String> fields,
    boolean deletions,
    MarcOptions marc,
    Set<String> mayBeBrief) {
  static final String DECISION = "merge";

  static MergePlan of(TaskContext context) {
    return context.decision(DECISION, MergePlan.class);
  }

  EntityMerger merger(TaskContext context, Consumer<ByteSlice> frames) {
    return OutputFormat.named(format) instanceof OutputFormat.Marc(MarcFormat form)
        ? new MarcMerger(context, this, form, frames)
        : new TableMerger(context, this, frames);
  }

  /** Null for a record without a source. */
  @Nullable String sourceOf(ByteSlice id) {
    String prefix = id.before(':').toString();
    return sources.contains(prefix) ? prefix : null;
  }

  /** The place of a record's source among the preferred ones. All others share the last. */
  int preference(ByteSlice id) {
    int place = prefer.isEmpty() ? -1 : prefer.indexOf(id.before(':').toString());
    return place < 0 ? prefer.size() : place;
  }
}
