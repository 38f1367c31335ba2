package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The {@link StandingOrder standing orders}, and what became of the latest that were placed. */
public final class OrderTable {
  private static final int OUTCOMES_KEPT = 256;

  /** The first publication of some rules, or else why they made none. */
  public record Outcome(long publication, Failure.@Nullable Kind kind, @Nullable String reason) {
    public static Outcome refused(Failure.Kind kind, String reason) {
      return new Outcome(0, kind, reason);
    }
  }

  @JsonProperty private final TreeMap<String, StandingOrder> orders = new TreeMap<>();
  @JsonProperty private final TreeMap<Long, Outcome> outcomes = new TreeMap<>();

  /** The position of the latest change to a data set's records or overrides. */
  public long lastChange(DatasetTable datasets, String dataset) {
    long position = lastPosition(datasets, dataset);
    return find(dataset)
        .map(order -> order.refusal)
        .filter(refusal -> refusal.position() == position)
        .map(StandingOrder.Refusal::lastChange)
        .orElse(position);
  }

  /** Notes that the latest position went to a refusal, so that it starts no round. */
  public void refused(DatasetTable datasets, String dataset, long lastChange) {
    long position = lastPosition(datasets, dataset);
    find(dataset)
        .ifPresent(order -> order.refusal = new StandingOrder.Refusal(position, lastChange));
  }

  private static long lastPosition(DatasetTable datasets, String dataset) {
    return Math.max(
        datasets.changedAt(dataset, null),
        datasets.changedAt(DatasetTable.overridesOf(dataset), null));
  }

  public Optional<StandingOrder> find(String dataset) {
    return Optional.ofNullable(orders.get(dataset));
  }

  public SortedMap<String, StandingOrder> all() {
    return Collections.unmodifiableSortedMap(orders);
  }

  /** The order, if these rules may still publish. Throws JOB_ENDED otherwise. */
  public StandingOrder require(String dataset, long rules) {
    return find(dataset)
        .filter(order -> order.live(rules).isPresent())
        .orElseThrow(
            () -> new Failure(Failure.Kind.JOB_ENDED, "this order of " + dataset + " has ended"));
  }

  public Optional<Outcome> outcome(long rules) {
    return Optional.ofNullable(outcomes.get(rules));
  }

  /** Makes these the next rules, in place of any that were still waiting. */
  public void place(String dataset, StandingOrder.Rules rules) {
    StandingOrder order = orders.computeIfAbsent(dataset, _ -> new StandingOrder());
    settle(order, Outcome.refused(Failure.Kind.JOB_ENDED, "a later follow has replaced this one"));
    order.next = rules;
  }

  /** Ends the wait of an order's next rules, if it has any. */
  public void settle(StandingOrder order, Outcome outcome) {
    if (order.next != null) {
      if (!order.next.renews()) {
        outcomes.put(order.next.id(), outcome);
      }
      order.next = null;
      if (outcomes.size() > OUTCOMES_KEPT) {
        outcomes.pollFirstEntry();
      }
    }
  }

  /** Returns the order that has ended, if there was one. */
  public Optional<StandingOrder> end(String dataset) {
    Optional<StandingOrder> ended = Optional.ofNullable(orders.remove(dataset));
    ended.ifPresent(
        order ->
            settle(
                order,
                Outcome.refused(
                    Failure.Kind.JOB_ENDED, "the order was ended before it had published")));
    return ended;
  }

  /** Notes the time of the changes that an entry has just made. */
  public void notice(DatasetTable datasets, long time) {
    orders.forEach((dataset, order) -> order.notice(lastChange(datasets, dataset), time));
  }
}
