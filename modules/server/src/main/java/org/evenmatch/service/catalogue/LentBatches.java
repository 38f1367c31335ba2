package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.evenmatch.catalogue.search.PublishedBatches;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.service.JobSnapshot;
import org.jspecify.annotations.Nullable;

/** A publication's batches for one search, which holds none of their files. */
final class LentBatches implements PublishedBatches {
  private final JobSnapshot pinned;
  private final UnaryOperator<Snapshot> published;

  /** Each answer of the leader, by the way to ask again. */
  private final Map<Supplier<Snapshot>, Snapshot> lent = new ConcurrentHashMap<>();

  private @Nullable Snapshot all;

  /** {@code published} adds what a revert has laid over the pinned batches. */
  LentBatches(JobSnapshot pinned, UnaryOperator<Snapshot> published) {
    this.pinned = pinned;
    this.published = published;
  }

  @Override
  public synchronized Snapshot all() {
    if (all == null) {
      all = lend(pinned::get);
    }
    return all;
  }

  @Override
  public Snapshot around(List<String> ids) {
    return lend(() -> pinned.around(ids));
  }

  @Override
  public Snapshot outline(boolean withSources) {
    return published.apply(pinned.outline(withSources));
  }

  /** Whether a compaction has moved any since they were lent. */
  boolean haveMoved() {
    return lent.entrySet().stream().anyMatch(each -> !each.getKey().get().equals(each.getValue()));
  }

  private Snapshot lend(Supplier<Snapshot> question) {
    Snapshot answer = question.get();
    lent.put(question, answer);
    return published.apply(answer);
  }
}
