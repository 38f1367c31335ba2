package org.evenmatch.metadata.batch;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a source had when an upload of dumps began. The upload pins them until it ends,
 * so its batches may list their files. From then on the files stay because a batch lists them.
 *
 * @param following the most sources with later names to answer for too, as each query costs a log
 *     entry
 */
public record HeldBatches(String upload, String source, int following)
    implements Query<HeldBatches.Answer> {
  /** Of the following sources together. */
  private static final int MOST_SEGMENTS = 1000;

  /** The batches of all sources from one name up to another, or without an end. */
  public record Answer(String start, @Nullable String end, Snapshot held) {
    public boolean covers(String source) {
      return isBetween(source, start, end);
    }
  }

  static void hold(ClusterState state, DatasetTable.Upload upload, @Nullable String source) {
    DatasetTable table = state.datasets();
    if (state.files().isOpen(upload.id())
        && !table.batches(upload.dataset()).currentOf(source).isEmpty()) {
      table.pin(upload.dataset(), DatasetTable.heldPin(upload.id()));
    }
  }

  @Override
  public Answer read(ClusterState state) {
    DatasetTable table = state.datasets();
    if (table.pinOf(DatasetTable.heldPin(upload)).isEmpty()) {
      return new Answer("", null, new Snapshot(List.of()));
    }
    NavigableMap<String, Integer> segments = new TreeMap<>();
    for (Batch batch : table.pinned(DatasetTable.heldPin(upload))) {
      if (batch.source() != null) {
        segments.merge(batch.source(), batch.segments().size(), Integer::sum);
      }
    }
    String end = end(segments.tailMap(source, false));
    return new Answer(
        source,
        end,
        table.snapshot(
            DatasetTable.heldPin(upload),
            batch -> isBetween(batch.source(), source, end),
            state.files()));
  }

  /** The first of the later sources that does not fit the answer. */
  private @Nullable String end(Map<String, Integer> segments) {
    int sources = 0;
    int room = MOST_SEGMENTS;
    for (Map.Entry<String, Integer> next : segments.entrySet()) {
      room -= next.getValue();
      if (++sources > following || room < 0) {
        return next.getKey();
      }
    }
    return null;
  }

  private static boolean isBetween(@Nullable String name, String start, @Nullable String end) {
    return name != null && name.compareTo(start) >= 0 && (end == null || name.compareTo(end) < 0);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
