package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.analysis.ChangedKeyWork;
import org.evenmatch.analysis.change.FilterWork;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.analysis.change.NumberedKeys;
import org.evenmatch.dataset.diff.DiffPiece;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** The two stages that make a change round's {@link KeyFilter}. */
final class FilterStages {
  private static final int RECORDS_PER_SLICE = 1 << 17;
  private static final FileShares.Limits TASK_NANOS =
      new FileShares.Limits(50_000_000, 500_000_000);
  private static final long NANOS_PER_PIECE = 100_000;
  private static final long NANOS_PER_HASHED_ROW = 10;
  private static final long NANOS_PER_RECORD = 1000;
  private static final double NANOS_PER_KEY = 100;

  /** With a word for each key, about one other key in 10,000 passes. More words gain nothing. */
  private static final int LEAST_KEYS_PER_WORD = 1;

  /** With this many, about one in a hundred passes. */
  private static final int MOST_KEYS_PER_WORD = 5;

  private static final int MOST_WORDS_PER_SLICE = 1 << 22;

  private static final int FEW_IN = 200;

  private FilterStages() {}

  /** For the keys of some pieces' one-sided rows, in a snapshot of so many rows. */
  static KeyFilter.Stored run(
      FlowContext flow,
      String prefix,
      PlanResources resources,
      StoredAnalysis parent,
      List<DiffPiece> changed,
      long rows) {
    NumberedKeys numbered = parent.numbered();
    long versions = changed.stream().mapToLong(DiffPiece::leastOneSided).sum();
    int slices = 1 + (int) (versions / RECORDS_PER_SLICE);
    List<Task<ChangedKeyWork.Summary>> senders = new ArrayList<>();
    for (FileShares.Share<DiffPiece> share :
        FileShares.plan(
            flow,
            prefix + "keyed",
            changed,
            piece -> piece.segment().file(),
            FilterStages::nanos,
            TASK_NANOS)) {
      List<DiffPiece> pieces = share.items();
      senders.add(
          new Task<>(
              new ChangedKeyWork(pieces, parent.hashesOf(pieces), parent.big(), numbered, slices),
              List.of(),
              share.worker(),
              0,
              pieces.stream().mapToDouble(FilterStages::nanos).sum()));
    }

    Stage<ChangedKeyWork.Summary> sent =
        flow.submit(prefix + "own-keys", ChangedKeyWork.Summary.class, senders);
    long keys = sent.await().stream().mapToLong(task -> task.summary().keys()).sum();
    int words = Math.clamp(words(keys, rows, resources) / slices, 1, MOST_WORDS_PER_SLICE);
    List<Task<FilterWork.Summary>> builders = new ArrayList<>();
    for (int slice = 0; slice < slices; slice++) {
      builders.add(
          new Task<>(
              new FilterWork(slice, slices, words),
              List.of(new Input(sent.name(), 0, sent.size(), slice, slice + 1)),
              resources.workers().get(slice % resources.workers().size()).id(),
              0,
              NANOS_PER_KEY * keys / slices));
    }
    List<Stage.Accepted<FilterWork.Summary>> built =
        flow.submit(prefix + "filter", FilterWork.Summary.class, builders).await();
    flow.release(sent);
    return new KeyFilter.Stored(
        numbered,
        built.stream().map(task -> task.files().getFirst()).toList(),
        versions <= rows / FEW_IN);
  }

  private static long nanos(DiffPiece piece) {
    return NANOS_PER_PIECE
        + NANOS_PER_HASHED_ROW * piece.segment().rows()
        + NANOS_PER_RECORD * piece.leastOneSided();
  }

  /**
   * Every worker fetches all words, and more than one for each of its rows would not repay that.
   */
  private static long words(long keys, long rows, PlanResources resources) {
    long words =
        Math.clamp(
            rows / resources.workers().size(),
            keys / MOST_KEYS_PER_WORD,
            keys / LEAST_KEYS_PER_WORD);
    return Math.min(words, resources.taskMemory() / 4 / Long.BYTES);
  }
}
