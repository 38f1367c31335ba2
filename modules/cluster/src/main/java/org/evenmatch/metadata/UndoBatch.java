package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Takes back a source's latest batch. A repeat of the key gets the first answer, even a refusal, so
 * that it spares what has been loaded since.
 *
 * @param keepsFields whether the last source to be emptied leaves its fields, also beside other
 *     empty ones; null before format 5
 */
public record UndoBatch(String dataset, String source, String key, @Nullable Boolean keepsFields)
    implements KeyedCommand<UndoBatch.Answer> {
  public UndoBatch(String dataset, String source, String key) {
    this(dataset, source, key, true);
  }

  /**
   * What an undo did.
   *
   * @param live the source's records now, if they are known
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Receipt(
      String dataset, String source, ListDatasets.Item undone, @Nullable Long live) {}

  /** A receipt, or why there is none. */
  public record Answer(@Nullable Receipt receipt, Failure.@Nullable Kind kind, String refusal) {
    public Receipt orThrow() {
      if (receipt == null) {
        throw new Failure(kind == null ? Failure.Kind.INTERNAL : kind, refusal);
      }
      return receipt;
    }
  }

  @Override
  public Answer apply(ClusterState state) {
    Answer answer = state.requests().answer(RequestKind.UNDO, request());
    if (answer == null) {
      answer = undo(state.datasets());
      state.requests().remember(RequestKind.UNDO, request(), answer);
    }
    return answer;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return state.requests().answer(RequestKind.UNDO, request()) != null;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.requests().requireNotForgotten(RequestKind.UNDO, request());
    if (state.requests().answersScope(RequestKind.UNDO, request())) {
      throw Failure.badInput("this Idempotency-Key was used to undo another source of " + dataset);
    }
  }

  private String request() {
    return dataset + "/" + source + "/" + key;
  }

  private Answer undo(DatasetTable table) {
    try {
      ListDatasets.Item undone =
          ListDatasets.Item.of(table.undo(dataset, source, keepsFields != null));
      Long live = new LiveCounts(table.current(dataset).toList()).of(source);
      return new Answer(new Receipt(dataset, source, undone, live), null, "");
    } catch (Failure refusal) {
      return new Answer(null, refusal.kind(), refusal.getMessage());
    }
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
