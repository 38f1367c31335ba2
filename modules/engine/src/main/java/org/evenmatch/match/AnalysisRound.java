package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.MatrixColumn;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.SaveHashesWork;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * One pass over the input with one list of big keys: it has written all entries, and counted the
 * block distribution matrix. A job has one round, unless the sample missed a block that must be
 * split.
 *
 * @param sent the keys stage's tasks, one for each part
 * @param hashes the stage that stores the key hashes which they have made
 */
record AnalysisRound(
    int number,
    KeyLayout layout,
    Stage<KeyWork.Summary> stage,
    List<Stage.Accepted<KeyWork.Summary>> sent,
    BlockDistributionMatrix matrix,
    Stage<SaveHashesWork.Summary> hashes) {
  private static final double NANOS_PER_RECORD = 1000;
  private static final double NANOS_PER_UNCHANGED_RECORD = 150;
  private static final double NANOS_PER_HASHED_ROW = 50;
  private static final int HASHED_ROWS_PER_TASK = 1 << 20;

  static AnalysisRound run(
      FlowContext flow, int number, List<PassInput.Scan> parts, KeyLayout proposed) {
    String decision = name(proposed, "layout", number);
    KeyLayout layout = flow.decide(decision, KeyLayout.class, () -> proposed);
    List<Task<KeyWork.Summary>> tasks = new ArrayList<>();
    for (PassInput.Scan placed : parts) {
      double nanos =
          placed.kind() == ChangeKind.UNCHANGED ? NANOS_PER_UNCHANGED_RECORD : NANOS_PER_RECORD;
      tasks.add(
          new Task<>(
                  new KeyWork(
                      placed.part(), placed.kind(), placed.unchanged(), tasks.size(), decision),
                  placed.inputs(),
                  placed.worker(),
                  0,
                  placed.part().rows() * nanos)
              .withLocalBytes(placed.part().bytes()));
    }
    Stage<KeyWork.Summary> stage =
        flow.submit(name(layout, "keys", number), KeyWork.Summary.class, tasks);
    List<Stage.Accepted<KeyWork.Summary>> sent = stage.await();
    List<MatrixColumn> columns = sent.stream().map(part -> part.summary().column()).toList();
    return new AnalysisRound(
        number,
        layout,
        stage,
        sent,
        BlockDistributionMatrix.of(layout, columns),
        flow.submitFiller(
            name(layout, "key-hashes", number),
            SaveHashesWork.Summary.class,
            hashTasks(stage, sent, layout)));
  }

  /** A task takes adjacent parts of one worker, so that files are few. */
  private static List<Task<SaveHashesWork.Summary>> hashTasks(
      Stage<?> keys, List<Stage.Accepted<KeyWork.Summary>> sent, KeyLayout layout) {
    List<Task<SaveHashesWork.Summary>> tasks = new ArrayList<>();
    int partition = layout.hashPartition();
    for (int first = 0, end = 0; first < sent.size(); first = end) {
      String worker = sent.get(first).worker();
      long rows = 0;
      do {
        rows += sent.get(end++).summary().hashedRows();
      } while (end < sent.size()
          && rows < HASHED_ROWS_PER_TASK
          && sent.get(end).worker().equals(worker));
      if (rows > 0) {
        Input input = new Input(keys.name(), first, end, partition, partition + 1);
        tasks.add(
            new Task<>(
                    new SaveHashesWork(partition),
                    List.of(input),
                    worker,
                    0,
                    rows * NANOS_PER_HASHED_ROW)
                .withLocalBytes(rows * Long.BYTES));
      }
    }
    return tasks;
  }

  /** The name of one of this round's stages or decisions. */
  String name(String step) {
    return name(layout, step, number);
  }

  private static String name(KeyLayout layout, String step, int number) {
    String prefix = layout.filter() == null ? "" : PassInput.CHANGE_PREFIX;
    return prefix + (number == 1 ? step : step + "-" + number);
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
