package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.BatchCounts;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.BatchSummary;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.HeldCount;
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

  /**
   * The batches of one source.
   *
   * @param held its held records, if they are known
   * @param heldSince since when it has had any, if it may have some
   * @param heldBecause why its dump did not remove them
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Source(
      String name,
      @Nullable Long live,
      @Nullable Long held,
      @Nullable String heldSince,
      @Nullable String heldBecause,
      BatchCounts counts) {

    static Source of(String name, LiveCounts live, BatchCounts counts) {
      HeldCount held = live.held(name);
      return new Source(
          name,
          live.of(name),
          HeldCount.recordsOf(held),
          held == null ? null : Instant.ofEpochMilli(held.hold().since()).toString(),
          held == null ? null : held.hold().reason(),
          counts);
    }

    public Source withCounts(@Nullable Long liveNow, @Nullable Long heldNow) {
      boolean none = Objects.equals(heldNow, 0L);
      return new Source(
          name, liveNow, heldNow, none ? null : heldSince, none ? null : heldBecause, counts);
    }
  }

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

  /** It has a line for every batch, and is copied several times on its way. */
  @Override
  public byte[] encodeAnswer(ClusterState state) {
    return Wire.compress(read(state));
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
    bySource.forEach((source, own) -> sources.add(Source.of(source, live, BatchCounts.of(own))));
    return new Dataset(
        name,
        live.total(),
        BatchCounts.of(batches),
        List.copyOf(new Snapshot(batches).fields()),
        sources,
        items);
  }
}
