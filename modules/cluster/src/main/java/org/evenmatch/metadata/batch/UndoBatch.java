package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.BatchSummary;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.HeldCount;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.LiveCounts;
import org.evenmatch.metadata.RenamingChange;
import org.evenmatch.metadata.RenamingLog;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.UndoAnswer;
import org.jspecify.annotations.Nullable;

/**
 * Takes back a source's latest batch. A repeat of the key gets the first answer, even a refusal, so
 * that it spares what has been loaded since.
 *
 * @param keepsFields whether the last source to be emptied leaves its fields, also beside other
 *     empty ones; null before format 5
 * @param renaming the inverse of what the batch renamed, if anything
 */
public record UndoBatch(
    String dataset,
    String source,
    String key,
    @Nullable Boolean keepsFields,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RenamingChange renaming)
    implements KeyedCommand<UndoAnswer> {
  public UndoBatch(String dataset, String source, String key) {
    this(dataset, source, key, true, null);
  }

  @Override
  public UndoAnswer apply(ClusterState state) {
    UndoAnswer answer = state.requests().answer(RequestKind.UNDO, request());
    if (answer == null) {
      answer = undo(state);
      state.requests().rememberFor(source, RequestKind.UNDO, request(), answer);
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

  private UndoAnswer undo(ClusterState state) {
    DatasetTable table = state.datasets();
    List<RenamingLog.Step> steps =
        table.renamings().undoable(dataset, source, table.batches(dataset));
    if (renaming == null
        ? !steps.isEmpty()
        : !renaming.undoes(steps) || !renaming.isCurrent(table, dataset, source)) {
      throw Failure.notNow(source + " or its overrides changed while the undo was prepared");
    }
    try {
      Runnable rename = renaming == null ? () -> {} : renaming.prepare(table, dataset, true);
      BatchSummary undone = BatchSummary.of(table.undo(dataset, source, keepsFields != null));
      rename.run();
      state.keepRecovery();
      LiveCounts live = new LiveCounts(table.current(dataset).toList());
      HeldCount held = live.held(source);
      return new UndoAnswer(
          new UndoAnswer.Receipt(
              dataset, source, undone, live.of(source), HeldCount.recordsOf(held)),
          null,
          "");
    } catch (Failure refusal) {
      return new UndoAnswer(null, refusal.kind(), refusal.getMessage());
    }
  }

  @Override
  public Class<UndoAnswer> answerType() {
    return UndoAnswer.class;
  }
}
