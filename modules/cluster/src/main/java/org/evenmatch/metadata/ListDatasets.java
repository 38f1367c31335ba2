package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.BatchEffect;
import org.evenmatch.dataset.Snapshot;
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
      Counts counts,
      List<String> fields,
      List<Source> sources,
      List<Item> batches) {}

  /** The batches of one source. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Source(String name, @Nullable Long live, Counts counts) {}

  /**
   * One batch. What is not known of its {@link BatchInfo} is null.
   *
   * @param merged whether compaction made it of several batches; it has the last one's number
   */
  public record Item(
      long batch,
      @Nullable String source,
      boolean replaces,
      boolean merged,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String time,
      List<String> files,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long added,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long replaced,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long removed,
      Counts counts) {
    static Item of(BatchList.Entry entry) {
      BatchInfo info = entry.info();
      BatchEffect effect = info == null ? null : info.effect();
      return new Item(
          entry.number(),
          entry.batch().source(),
          entry.batch().replaces(),
          entry.merged(),
          info == null ? null : Instant.ofEpochMilli(info.time()).toString(),
          info == null ? List.of() : info.files(),
          effect == null ? null : effect.added(),
          effect == null ? null : effect.replaced(),
          effect == null ? null : effect.removed(),
          Counts.of(List.of(entry.batch())));
    }
  }

  /**
   * Sums over some batches.
   *
   * @param records those that each batch added, including any that later batches replace or delete
   * @param bytes the size of one copy
   */
  public record Counts(int batches, long records, long deletions, long bytes) {
    static Counts of(List<Batch> batches) {
      return new Counts(
          batches.size(),
          new Snapshot(batches).rows(),
          batches.stream().mapToLong(Batch::deletions).sum(),
          batches.stream().mapToLong(Batch::bytes).sum());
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

  private static Dataset describe(String name, List<BatchList.Entry> entries) {
    List<Batch> batches = new ArrayList<>();
    List<Item> items = new ArrayList<>();
    Map<String, List<Batch>> bySource = new TreeMap<>();
    for (BatchList.Entry entry : entries) {
      Batch batch = entry.batch();
      String source = batch.source();
      batches.add(batch);
      items.add(Item.of(entry));
      if (source != null) {
        bySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(batch);
      }
    }
    LiveCounts live = new LiveCounts(entries);
    List<Source> sources = new ArrayList<>();
    bySource.forEach(
        (source, own) -> sources.add(new Source(source, live.of(source), Counts.of(own))));
    return new Dataset(
        name,
        live.total(),
        Counts.of(batches),
        List.copyOf(new Snapshot(batches).fields()),
        sources,
        items);
  }
}
