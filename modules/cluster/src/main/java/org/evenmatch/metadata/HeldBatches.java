package org.evenmatch.metadata;

import java.util.List;
import org.evenmatch.dataset.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a source had when an upload of dumps began. The upload pins them until it ends,
 * so its batches may list their files. From then on the files stay because a batch lists them.
 */
public record HeldBatches(String upload, String source) implements Query<Snapshot> {
  static String pinOf(String upload) {
    return upload + "/held";
  }

  static void hold(ClusterState state, DatasetTable.Upload upload, @Nullable String source) {
    DatasetTable table = state.datasets();
    if (state.files().isOpen(upload.id())
        && !table.batches(upload.dataset()).currentOf(source).isEmpty()) {
      table.pin(upload.dataset(), pinOf(upload.id()));
    }
  }

  @Override
  public Snapshot read(ClusterState state) {
    DatasetTable table = state.datasets();
    return table.pinOf(pinOf(upload)).isEmpty()
        ? new Snapshot(List.of())
        : table.snapshot(pinOf(upload), batch -> source.equals(batch.source()), state.files());
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
