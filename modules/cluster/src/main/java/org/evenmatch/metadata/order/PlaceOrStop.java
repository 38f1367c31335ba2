package org.evenmatch.metadata.order;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.StandingOrder;
import org.jspecify.annotations.Nullable;

/**
 * Places an order, or for a null job file ends it, once for a client's key.
 *
 * @param scope under which it is ordered among the other changes of the data set's catalogue
 * @param fingerprint tells this request from another under the same key
 */
public record PlaceOrStop(
    String dataset,
    String scope,
    String key,
    long fingerprint,
    @Nullable String jobFile,
    double maxChurn,
    double keepDays,
    @Nullable String oldIds)
    implements KeyedCommand<PlaceOrStop.Answer> {
  /** Under DATASET/KEY, a space and the verb. */
  private static final RequestKind<Answer> KIND = new RequestKind<>("order", Answer.class);

  /** {@code rules} is the id of those that were placed, and {@code refusal} says what is absent. */
  public record Answer(long fingerprint, long rules, @Nullable String refusal) {}

  /** Whether the key has an answer. */
  public record IsKnown(PlaceOrStop change) implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      return change.earlier(state) != null;
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  @Override
  public Answer apply(ClusterState state) {
    Answer answer = earlier(state);
    if (answer == null) {
      DatasetTable datasets = state.datasets();
      // A refusal takes a position too, so that no follow which was given up can land after it.
      datasets.advance(scope, null, datasets.sequence(), false);
      answer = new Answer(fingerprint, datasets.sequence(), change(state));
      state.requests().remember(KIND, request(), answer);
    }
    return answer;
  }

  private @Nullable String change(ClusterState state) {
    if (jobFile == null) {
      return OwnJobs.endOrder(state, dataset) ? null : dataset + " is not followed";
    }
    if (!state.datasets().contains(dataset)) {
      return "there is no data set named " + dataset;
    }
    state
        .orders()
        .find(dataset)
        .map(order -> order.next)
        .map(replaced -> OwnJobs.of(state, dataset, replaced.id()))
        .ifPresent(
            jobs ->
                OwnJobs.drop(
                    state, dataset, job -> jobs.contains(job) && !job.info.state().ended()));
    long id = state.datasets().sequence();
    state
        .orders()
        .place(dataset, new StandingOrder.Rules(id, jobFile, maxChurn, keepDays, false, oldIds));
    return null;
  }

  @Override
  public boolean repeats(ClusterState state) {
    Answer earlier = earlier(state);
    return earlier != null && earlier.fingerprint == fingerprint;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.requests().requireNotForgotten(KIND, request());
    if (earlier(state) != null) {
      throw Failure.badInput("this Idempotency-Key was used for another follow of " + dataset);
    }
  }

  @Override
  public boolean grows() {
    return jobFile != null;
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  private @Nullable Answer earlier(ClusterState state) {
    return state.requests().answer(KIND, request());
  }

  private String request() {
    return dataset + "/" + key + (jobFile == null ? " stop" : " follow");
  }
}
