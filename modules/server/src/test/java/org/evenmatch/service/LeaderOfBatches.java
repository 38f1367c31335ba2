package org.evenmatch.service;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.batch.BatchesAround;
import org.evenmatch.metadata.run.CountCompactions;

/** Answers a look-up's questions about a list of batches, and counts those that it sends. */
final class LeaderOfBatches implements Metadata {
  final List<Integer> batchesSent = new CopyOnWriteArrayList<>();
  long compactions;

  private final List<Batch> batches;

  LeaderOfBatches(List<Batch> batches) {
    this.batches = batches;
  }

  @Override
  public <R> R submit(Command<R> command) {
    throw new AssertionError("a look-up changes nothing");
  }

  @Override
  public <R> R query(Query<R> query) {
    if (query instanceof CountCompactions) {
      return query.answerType().cast(compactions);
    }
    List<Batch> sent =
        batches.stream()
            .filter(batch -> !(query instanceof BatchesAround some) || some.decides(batch))
            .toList();
    batchesSent.add(sent.size());
    return query.answerType().cast(new Snapshot(sent));
  }
}
