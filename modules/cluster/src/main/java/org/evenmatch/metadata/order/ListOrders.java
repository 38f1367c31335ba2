package org.evenmatch.metadata.order;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.OrderTable;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.StandingOrder;
import org.jspecify.annotations.Nullable;

/**
 * The standing orders, or that of one data set.
 *
 * @param rules if not null, the answer also says what became of these
 */
public record ListOrders(@Nullable String only, @Nullable Long rules)
    implements Query<ListOrders.Answer> {
  /**
   * An order at one moment.
   *
   * @param publication its latest, or zero before the first
   * @param changing whether rules wait for their first publication
   * @param published all changes up to this position are published
   * @param saved the position of the data set's latest change
   * @param behindSince when the oldest change that is not published was saved
   */
  public record Status(
      String dataset,
      long publication,
      @Nullable String job,
      @Nullable String halted,
      StandingOrder.@Nullable Mismatch mismatch,
      boolean changing,
      long published,
      long saved,
      @Nullable Long behindSince,
      double maxChurn,
      double keepDays) {
    public double secondsBehind(long now) {
      return behindSince == null ? 0 : Math.max(0, now - behindSince) / 1e3;
    }

    /** Says when and how wrong answers were last found, if any were. */
    public @Nullable String wrongAnswers() {
      return mismatch == null
          ? null
          : "found at %s: %s"
              .formatted(Instant.ofEpochSecond(mismatch.time() / 1000), mismatch.how());
    }
  }

  /** {@code outcome} is null while the rules wait, or if none were named. */
  public record Answer(List<Status> orders, OrderTable.@Nullable Outcome outcome) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(
        state.orders().all().entrySet().stream()
            .filter(each -> only == null || only.equals(each.getKey()))
            .map(each -> status(state, each.getKey(), each.getValue()))
            .toList(),
        outcome(state.orders()));
  }

  private OrderTable.@Nullable Outcome outcome(OrderTable table) {
    if (only == null
        || rules == null
        || table
            .find(only)
            .map(order -> order.next)
            .filter(next -> next.id() == rules)
            .isPresent()) {
      return null;
    }
    return table
        .outcome(rules)
        .orElse(OrderTable.Outcome.refused(Failure.Kind.NOT_FOUND, "there is no order " + rules));
  }

  private static Status status(ClusterState state, String dataset, StandingOrder order) {
    StandingOrder.Rules shown =
        Objects.requireNonNull(order.rules == null ? order.next : order.rules);
    return new Status(
        dataset,
        order.progress == null ? 0 : order.progress.publication(),
        order.progress == null ? null : order.progress.job(),
        order.halted,
        order.mismatch,
        order.next != null && !order.next.renews(),
        order.position(),
        state.orders().lastChange(state.datasets(), dataset),
        order.behindSince(),
        shown.maxChurn(),
        shown.keepDays());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
