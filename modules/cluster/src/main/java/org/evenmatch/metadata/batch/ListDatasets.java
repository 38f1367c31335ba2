package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.BatchCounts;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.BatchSummary;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.LiveCounts;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** Describes one data set, or all of them. */
public record ListDatasets(@Nullable String only) implements Query<ListDatasets.Answer> {
  /** The data sets, by name, at a {@link DatasetPosition}. */
  public record Answer(List<Dataset> datasets, long position) {}

  /**
   * A data set with its sources by name, and its batches in the order of confirmation.
   *
   * @param live its records, if they are known
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Dataset(
      String name,
      @Nullable Long live,
      BatchCounts counts,
      List<String> fields,
      List<Source> sources,
      List<BatchSummary> batches) {}

  /** The batches of one source. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Source(String name, @Nullable Long live, BatchCounts counts) {}

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    if (only != null) {
      table.requireKnown(only);
    }
    List<String> names = only == null ? table.names() : List.of(only);
    return new Answer(
        names.stream().map(name -> describe(name, table.current(name).toList())).toList(),
        table.sequence());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  private static Dataset describe(String name, List<BatchList.Entry> entries) {
    List<Batch> batches = new ArrayList<>();
    List<BatchSummary> items = new ArrayList<>();
    Map<String, List<Batch>> bySource = new TreeMap<>();
    for (BatchList.Entry entry : entries) {
      Batch batch = entry.batch();
      String source = batch.source();
      batches.add(batch);
      items.add(BatchSummary.of(entry));
      if (source != null) {
        bySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(batch);
      }
    }
    LiveCounts live = new LiveCounts(entries);
    List<Source> sources = new ArrayList<>();
    bySource.forEach(
        (source, own) -> sources.add(new Source(source, live.of(source), BatchCounts.of(own))));
    return new Dataset(
        name,
        live.total(),
        BatchCounts.of(batches),
        List.copyOf(new Snapshot(batches).fields()),
        sources,
        items);
  }
}
