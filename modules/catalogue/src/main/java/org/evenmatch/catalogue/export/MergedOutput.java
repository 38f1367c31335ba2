package org.evenmatch.catalogue.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.export.IndexedEntries;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.output.FieldColumn;
import org.evenmatch.io.RecordExport;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** Collects what the tasks of a {@link MergeFlow} have stored, and cuts it into parts. */
final class MergedOutput {

  private final MergePlan plan;
  private final List<String> reserved;

  /** The files of each task. A record may go on in the task's next file, so they stay together. */
  private final List<List<FileRef>> files = new ArrayList<>();

  private final Set<String> lists = new TreeSet<>();
  private final Set<String> lackingOriginals = new TreeSet<>();
  private long members;
  private @Nullable String refusal;

  /** No field gets one of the reserved names. */
  MergedOutput(MergePlan plan, List<String> reserved) {
    this.reserved = reserved;
    this.plan = plan;
  }

  void add(Stage<MergeSummary> stage) {
    for (Stage.Accepted<MergeSummary> task : stage.await()) {
      MergeSummary summary = task.summary();
      members += summary.members();
      lists.addAll(summary.lists());
      lackingOriginals.addAll(summary.lackingOriginals());
      refuse(summary.refusal());
    }
    if (!lackingOriginals.isEmpty()) {
      String forTables =
          plan.marc().adapt() ? null : "choose a table format, or for tables use merged --adapt";
      refusal = RecordExport.noOriginals(List.copyOf(lackingOriginals), forTables).getMessage();
    }
  }

  void addLists(Set<String> fields) {
    lists.addAll(fields);
  }

  void addFiles(Stage<?> stage) {
    stage.await().stream()
        .map(Stage.Accepted::files)
        .filter(some -> !some.isEmpty())
        .forEach(files::add);
  }

  /** Only the first reason is kept. */
  void refuse(@Nullable String reason) {
    refusal = refusal == null ? reason : refusal;
  }

  boolean isRefused() {
    return refusal != null;
  }

  boolean isEmpty() {
    return files.isEmpty();
  }

  private MergedExport.Head head() {
    List<FieldColumn> columns = FieldColumn.after(reserved, plan.fields(), lists);
    return new MergedExport.Head(
        columns.stream().map(FieldColumn::name).toList(),
        columns.stream()
            .filter(FieldColumn::hasLists)
            .map(FieldColumn::name)
            .collect(Collectors.toCollection(TreeSet::new)),
        plan.deletions(),
        refusal);
  }

  /** Commits the refusal, or else the records, which must have exactly the chosen members. */
  Flow.Commit commit(FlowContext flow, long chosen) {
    if (isRefused()) {
      files.clear();
    } else if (members != chosen) {
      throw new Failure(
          Failure.Kind.INTERNAL, "%d of %d members were merged".formatted(members, chosen));
    }
    List<Object> entries = new ArrayList<>();
    entries.add(head());
    ToLongFunction<List<FileRef>> bytes = some -> some.stream().mapToLong(FileRef::size).sum();
    for (List<List<FileRef>> part : IndexedEntries.cut(files, bytes)) {
      entries.add(new MergedExport.PartFiles(part.stream().flatMap(List::stream).toList()));
    }
    FileRef list = IndexedEntries.write(entries, flow.sink());
    return new Flow.Commit(
        new MergedExport.Stored(list, entries.size() - 1),
        Stream.concat(Stream.of(list), files.stream().flatMap(List::stream)).toList());
  }
}
