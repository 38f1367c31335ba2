package org.evenmatch.metadata.batch;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.evenmatch.metadata.BatchCommitter;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;

/**
 * Adds the batches of different sources that one upload stored, and closes it. It leaves out each
 * that was overtaken or whose counts are out of date.
 *
 * @param batches each names an upload that was never opened, and has a key of its own
 */
public record ConfirmBundle(DatasetTable.Upload upload, List<ConfirmBatch> batches)
    implements Command<ConfirmBundle.Answer> {
  /** The receipt of each source whose key is applied, now or earlier. */
  public record Answer(Map<String, BatchReceipt> receipts) {}

  @Override
  public Answer apply(ClusterState state) {
    if (!state.files().isClosed(upload.id())) {
      long began = state.datasets().startOf(upload.id());
      List<BatchCommitter.Counted> due =
          batches.stream()
              .filter(batch -> batch.isDue(state))
              .map(batch -> new BatchCommitter.Counted(batch.staged(), batch.info(), began))
              .toList();
      new BatchCommitter(state).commitAll(upload, due);
    }
    Map<String, BatchReceipt> receipts = new TreeMap<>();
    for (ConfirmBatch batch : batches) {
      String source = Objects.requireNonNull(batch.staged().batch().source());
      BatchKeys.receipt(state, batch.staged().upload())
          .ifPresent(receipt -> receipts.put(source, receipt));
    }
    return new Answer(receipts);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  @Override
  public boolean grows() {
    return batches.stream().anyMatch(ConfirmBatch::grows);
  }
}
