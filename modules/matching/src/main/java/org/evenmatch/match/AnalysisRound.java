package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.MatrixColumn;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * One pass over the input with one list of big keys: it has written all entries, and counted the
 * block distribution matrix. A job has one round, unless the sample missed a block that must be
 * split, or {@link StoredTiles} go first.
 *
 * @param sent the keys stage's tasks, one for each part
 */
record AnalysisRound(
    int number,
    KeyLayout layout,
    Stage<KeyWork.Summary> stage,
    List<Stage.Accepted<KeyWork.Summary>> sent,
    BlockDistributionMatrix matrix) {

  /** The number of a change round's first pass, if that has only its stored blocks. */
  static final int OF_STORED = 0;

  /** Submits the keys stage. The supplier waits for it. */
  static Supplier<AnalysisRound> start(
      FlowContext flow, int number, List<PassInput.Source> parts, KeyLayout proposed) {
    String decision = name(proposed, "layout", number);
    KeyLayout layout = flow.decide(decision, KeyLayout.class, () -> proposed);
    List<Task<KeyWork.Summary>> tasks = new ArrayList<>();
    parts.forEach(part -> tasks.add(part.task(tasks.size(), decision)));
    Stage<KeyWork.Summary> stage =
        flow.submit(name(layout, "keys", number), KeyWork.Summary.class, tasks);
    return () -> {
      List<Stage.Accepted<KeyWork.Summary>> sent = stage.await();
      List<MatrixColumn> columns = sent.stream().map(part -> part.summary().column()).toList();
      return new AnalysisRound(
          number, layout, stage, sent, BlockDistributionMatrix.of(layout, columns));
    };
  }

  /** The name of one of this round's stages or decisions. */
  String name(String step) {
    return name(layout, step, number);
  }

  private static String name(KeyLayout layout, String step, int number) {
    String prefix = layout.changes() == null ? "" : PassInput.CHANGE_PREFIX;
    return prefix
        + switch (number) {
          case OF_STORED -> "stored-" + step;
          case 1 -> step;
          default -> step + "-" + number;
        };
  }

  Stream<KeyWork.Summary> summaries() {
    return sent.stream().map(Stage.Accepted::summary);
  }

  /** The entries and probes of the keys that are not big. */
  long smallEntries() {
    return summaries().mapToLong(part -> part.small().count()).sum();
  }

  /** What all its entries take, with their fields. */
  long bytes() {
    return summaries().mapToLong(KeyWork.Summary::bytes).sum();
  }
}
