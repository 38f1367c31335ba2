package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.OverrideTable;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.jspecify.annotations.Nullable;

/**
 * Makes a decision, or forgets those on two records. A repeat of the key gets the first answer,
 * even a refusal. A refusal takes a position too, so that no request which was given up earlier can
 * land after it.
 *
 * <p>It does not count as {@link #grows growing}, since overrides have a limit of their own. The
 * log must decide each answer, or a repeat of an applied request could be refused.
 *
 * @param fingerprint tells this request from another under the same key
 * @param decision the one to make, or null
 * @param forget the two records, or none
 * @param refusal what the node found wrong with the request's records, or null
 * @param replaces if not null, the times of the only decisions that it may end
 * @param ifDropped true if it also applies to a dropped data set whose publications remain
 */
public record ChangeOverrides(
    String dataset,
    String key,
    long fingerprint,
    @Nullable Decision decision,
    List<String> forget,
    @Nullable String refusal,
    @Nullable List<Long> replaces,
    @Nullable Boolean ifDropped)
    implements KeyedCommand<ChangeOverrides.Answer> {
  /** Under DATASET/KEY. */
  private static final RequestKind<Answer> KIND = new RequestKind<>("override", Answer.class);

  /** Stands for the overrides where {@link UnlessOvertaken} takes a source. It is no valid name. */
  public static final String SOURCE = "\toverrides";

  /**
   * What the change did, or why it was refused.
   *
   * @param removed the decisions that it replaced or forgot
   * @param kind null unless it was refused
   */
  public record Answer(long fingerprint, int removed, Failure.@Nullable Kind kind, String refusal) {
    public int orThrow() {
      if (kind != null) {
        throw new Failure(kind, refusal);
      }
      return removed;
    }
  }

  public ChangeOverrides(
      String dataset,
      String key,
      long fingerprint,
      @Nullable Decision decision,
      List<String> forget,
      @Nullable String refusal) {
    this(dataset, key, fingerprint, decision, forget, refusal, null, null);
  }

  @Override
  public Answer apply(ClusterState state) {
    Answer answer = earlier(state);
    if (answer == null) {
      try {
        answer = new Answer(fingerprint, change(state), null, "");
      } catch (Failure failure) {
        answer = new Answer(fingerprint, 0, failure.kind(), failure.getMessage());
      }
      state.requests().remember(KIND, request(), answer);
    }
    return answer;
  }

  private int change(ClusterState state) {
    DatasetTable table = state.datasets();
    if (!Boolean.TRUE.equals(ifDropped)
        || new DroppedButPublished(dataset).read(state).length == 0) {
      table.requireKnown(dataset);
    }
    table.advance(orderOf(dataset), null, table.sequence(), false);
    if (refusal != null) {
      throw Failure.badInput(refusal);
    }
    OverrideTable overrides = table.overrides();
    int removed =
        decision == null
            ? overrides.forget(
                dataset, forget.getFirst(), forget.getLast(), table.sequence(), this::requireSeen)
            : overrides.decide(
                dataset,
                decision.at(state.runs().time(decision.note().time())),
                table.sequence(),
                Member.smallestHeap(state.members().all()),
                this::requireSeen);
    table.releaseOverrides();
    return removed;
  }

  private void requireSeen(Decision ending) {
    if (replaces != null && !replaces.contains(ending.note().time())) {
      throw Failure.badInput(
          "this would end a decision that you have not seen: " + ending.describe());
    }
  }

  @Override
  public boolean repeats(ClusterState state) {
    Answer earlier = earlier(state);
    return earlier != null && earlier.fingerprint() == fingerprint;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.requests().requireNotForgotten(KIND, request());
    if (earlier(state) != null) {
      throw Failure.badInput("this Idempotency-Key was used for another override of " + dataset);
    }
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  private @Nullable Answer earlier(ClusterState state) {
    return state.requests().answer(KIND, request());
  }

  /** The name under which {@code ChangeOrder} notes overrides, which change no record. */
  static String orderOf(String dataset) {
    return "overrides of " + dataset;
  }

  private String request() {
    return dataset + "/" + key;
  }
}
