package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What guards a chain of followed jobs against a fault that its rounds do not notice. */
class ChainChecksTest {
  private static final String JOB =
      "{dataset: d, fields: {k: {from: v, normalize: [{prefix: 4}]}}, blocking: [[k]],"
          + " compare: [{field: v, levels: [{exact: true, weight: 2}]}]}";

  @TempDir private Path scratch;
  private final MemoryFiles files = new MemoryFiles();
  private final List<Batch> batches = new ArrayList<>();
  private MatchResult last;
  private Snapshot seen;

  @BeforeEach
  void runInFull() {
    seen = load(0, 640, i -> "%04d".formatted(i / 4));
    last = run(new MatchFlow(JOB, seen));
  }

  @Test
  void aNewBaseTellsHowItsChainDiffers() {
    round(load(0, 3, _ -> "0100"));
    round(load(700, 702, _ -> "0100x"));
    assertThat(alarms(seen)).isEmpty();
    assertThat(alarms(load(700, 701, _ -> "0100y"))).containsExactly("other scores");
    assertThat(alarms(load(700, 701, _ -> null)).getFirst()).contains("642 records");
  }

  @Test
  void aSmallDataSetHasItsPairsCountedOnceEnoughRecordsHaveGone() {
    loseThePairs();
    round(load(0, 10, _ -> null));
    assertThat(last.origin().fullBecause()).isNull();
    round(load(10, 25, _ -> null));
    assertThat(last.origin().fullBecause()).contains("is gone");
  }

  @Test
  @KnownIssue(
      value = "a round of a standing order does not read the pairs that it inherits",
      failsAt = "the inherited files")
  void aRoundInheritsNoFileWhoseDamageNobodyHasNoticed() {
    loseThePairs();
    round(load(0, 1, _ -> null));
    assertThat(files.names())
        .as("the inherited files")
        .containsAll(pairs().stream().map(FileRef::name).toList());
  }

  private void loseThePairs() {
    pairs().forEach(file -> files.lose(file.name()));
  }

  private List<FileRef> pairs() {
    return StoredResult.open(files, JOB, last).manifest().sources().stream()
        .map(MaskedFile::file)
        .toList();
  }

  private List<String> alarms(Snapshot snapshot) {
    List<String> alarms = new ArrayList<>();
    run(new NewBaseFlow(new MatchFlow(JOB, snapshot), last, alarms::add));
    return alarms;
  }

  private void round(Snapshot snapshot) {
    IncrementalFlow.Parent parent = new IncrementalFlow.Parent("parent", JOB, last, seen);
    last = run(new IncrementalFlow(new MatchFlow(JOB, snapshot), parent).following(null));
    seen = snapshot;
  }

  private MatchResult run(Flow flow) {
    return (MatchResult) new LocalFlows(2, files).run(flow).commit().result();
  }

  private Snapshot load(int from, int to, IntFunction<String> value) {
    List<Row> rows =
        IntStream.range(from, to).mapToObj(i -> new Row("s:" + i, value.apply(i))).toList();
    batches.add(TestSnapshots.batch(files, scratch, "s", false, rows, 20_000));
    return new Snapshot(List.copyOf(batches));
  }
}
