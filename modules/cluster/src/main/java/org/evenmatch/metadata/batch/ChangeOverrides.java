package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.ImportedDecisions;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.OverrideTable;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.jspecify.annotations.Nullable;

/**
 * Makes a decision or a table of them, or forgets those on two records. A repeat of the key gets
 * the first answer, even a refusal. A refusal takes a position too, so that no request which was
 * given up earlier can land after it.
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
 * @param guardsSplit true if a split is refused unless {@code replaces} has the newest decision
 *     among its records; null before format 8
 * @param rows if not null, the decisions of a table
 */
public record ChangeOverrides(
    String dataset,
    String key,
    long fingerprint,
    @Nullable Decision decision,
    List<String> forget,
    @Nullable String refusal,
    @Nullable List<Long> replaces,
    @Nullable Boolean ifDropped,
    @Nullable Boolean guardsSplit,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Decision> rows)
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
   * @param added the rows of a table that did not stand yet
   */
  public record Answer(
      long fingerprint,
      int removed,
      Failure.@Nullable Kind kind,
      String refusal,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer added) {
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
    this(dataset, key, fingerprint, decision, forget, refusal, null, null, null, null);
  }

  @Override
  public Answer apply(ClusterState state) {
    Answer answer = earlier(state);
    if (answer == null) {
      long lastChange = state.orders().lastChange(state.datasets(), dataset);
      try {
        answer = change(state);
        if (Objects.equals(answer.added(), 0)) {
          // A table that stands already starts no round either.
          state.orders().refused(state.datasets(), dataset, lastChange);
        }
      } catch (Failure failure) {
        state.orders().refused(state.datasets(), dataset, lastChange);
        answer = new Answer(fingerprint, 0, failure.kind(), failure.getMessage(), null);
      }
      state.requests().remember(KIND, request(), answer);
    }
    return answer;
  }

  private Answer change(ClusterState state) {
    DatasetTable table = state.datasets();
    if (!Boolean.TRUE.equals(ifDropped)
        || new DroppedButPublished(dataset).read(state).length == 0) {
      table.requireKnown(dataset);
    }
    table.advance(DatasetTable.overridesOf(dataset), null, table.sequence(), false);
    if (refusal != null) {
      throw Failure.badInput(refusal);
    }
    if (rows != null) {
      return addAll(state, rows);
    }
    OverrideTable overrides = table.overrides();
    if (decision != null && replaces != null && Boolean.TRUE.equals(guardsSplit)) {
      Set<String> members = decision.ids().collect(Collectors.toSet());
      // Whoever has seen the newest was shown the list when all others stood.
      overrides.at(dataset, table.sequence(), members).reversed().stream()
          .filter(other -> other.isAmong(members))
          .findFirst()
          .ifPresent(newest -> requireSeen(newest, "this entity has"));
    }
    Consumer<Decision> mayEnd = ending -> requireSeen(ending, "this would end");
    int removed =
        decision == null
            ? overrides.forget(
                dataset, forget.getFirst(), forget.getLast(), table.sequence(), mayEnd)
            : overrides.decide(
                dataset,
                decision.at(state.runs().time(decision.note().time())),
                table.sequence(),
                Member.smallestHeap(state.members().all()),
                mayEnd);
    table.releaseOverrides();
    return new Answer(fingerprint, removed, null, "", null);
  }

  private Answer addAll(ClusterState state, List<Decision> all) {
    DatasetTable table = state.datasets();
    ImportedDecisions done =
        table
            .overrides()
            .decideAll(
                dataset,
                all,
                table.sequence(),
                state.runs().time(0),
                Member.smallestHeap(state.members().all()));
    table.releaseOverrides();
    return new Answer(fingerprint, done.replaced().size(), null, "", done.added().size());
  }

  private void requireSeen(Decision other, String what) {
    if (replaces != null && !replaces.contains(other.note().time())) {
      throw Failure.badInput(what + " a decision that you have not seen: " + other.describe());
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

  private String request() {
    return dataset + "/" + key;
  }
}
