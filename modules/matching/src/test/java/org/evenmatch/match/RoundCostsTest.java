package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a round reads, writes and runs does not grow with the catalogue, nor with the rounds. */
class RoundCostsTest {
  private static final String JOB =
      "{dataset: d, blocking: [[v]], threshold: 1,"
          + " compare: [{field: id, levels: [{jaro_winkler: 0.9, weight: 2}]}]}";
  private static final int GIANT = 600;

  @TempDir Path scratch;

  private record Costs(long read, long written, int tasks, long workers, long taskBytes) {}

  /** Records in blocks of four, of which some share a giant instead. */
  private final class Chain {
    final MemoryFiles files = new MemoryFiles();
    final List<Batch> batches = new ArrayList<>();
    final Random random = new Random(1);
    final int size;
    IncrementalFlow.Limits limits = IncrementalFlow.Limits.DEFAULT;
    FoldFlow.Folded fold;
    MatchResult result;
    Snapshot seen;

    Chain(int size) {
      this.size = size;
      load(IntStream.range(0, size).mapToObj(i -> row(i, i < GIANT ? "giant" : "k" + i / 4)));
      seen = snapshot();
      result = inFull();
    }

    Row row(int number, String value) {
      return new Row("s:" + number, value);
    }

    void load(Stream<Row> rows) {
      batches.add(TestSnapshots.batch(files, scratch, "s", false, rows.toList(), 20_000));
    }

    /** Moves a record to another block, or deletes it. */
    void change(double giantShare) {
      String value = random.nextDouble() < giantShare ? "giant" : "k" + random.nextInt(size / 4);
      load(Stream.of(row(random.nextInt(size), random.nextInt(5) == 0 ? null : value)));
    }

    Snapshot snapshot() {
      return new Snapshot(List.copyOf(batches));
    }

    MatchResult inFull() {
      return (MatchResult) run(new MatchFlow(JOB, snapshot())).commit().result();
    }

    LocalFlows.Finished run(Flow flow) {
      return new LocalFlows(5, files).run(flow);
    }

    Costs round() {
      IncrementalFlow.Parent parent = new IncrementalFlow.Parent("parent", JOB, result, seen);
      seen = snapshot();
      Flow round = new IncrementalFlow(new MatchFlow(JOB, seen), parent, limits).following(fold);
      long read = files.bytesRead();
      long stored = files.bytesStored();
      int[] tasks = {0, 0};
      LocalFlows.Finished done = run(flow -> round.run(counting(flow, tasks)));
      result = (MatchResult) done.commit().result();
      assertThat(result.origin().fullBecause()).isNull();
      return new Costs(
          files.bytesRead() - read,
          files.bytesStored() - stored,
          tasks[0],
          done.comparisons().values().stream().filter(pairs -> pairs > 0).count(),
          tasks[1]);
    }

    Costs rounds(int count, double giantShare) {
      Costs sum = new Costs(0, 0, 0, 0, 0);
      for (int round = 0; round < count; round++) {
        change(giantShare);
        Costs one = round();
        sum =
            new Costs(
                sum.read + one.read,
                sum.written + one.written,
                sum.tasks + one.tasks,
                Math.max(sum.workers, one.workers),
                sum.taskBytes + one.taskBytes);
      }
      return sum;
    }

    int keptFiles() {
      return FileRefs.in(
              StoredResult.open(files, JOB, result).manifest(),
              StoredAnalysis.read(files, result.analysis().file()))
          .size();
    }

    void assertEqualsAFullJob() {
      assertThat(answers(result)).isEqualTo(answers(inFull()));
    }

    private List<Object> answers(MatchResult job) {
      StoredResult stored = StoredResult.open(files, JOB, job);
      List<String> pairs = new ArrayList<>();
      PairScans.read(
          PairScans.ofAll(stored.manifest().sources(), Double.NEGATIVE_INFINITY),
          1,
          scan -> scan.run(files, stored::outcomes),
          stored.outcomes(),
          batch -> RandomCatalog.describe(batch, pairs));
      Collections.sort(pairs);
      return List.of(job.findings().records(), stored.scores(), pairs.size(), pairs.hashCode());
    }
  }

  @Test
  void aRoundCostsTheSameInACatalogueOfTenTimesTheSize() {
    Costs small = new Chain(80_000).rounds(20, 0);
    Costs large = new Chain(800_000).rounds(20, 0);
    assertThat(large.read).isLessThan(small.read * 3 / 2);
    assertThat(large.written).isLessThan(small.written * 3 / 2);
    assertThat(large.tasks).isLessThanOrEqualTo(small.tasks + 20).isLessThan(20 * 16);
    assertThat(large.taskBytes).isLessThan(small.taskBytes * 11 / 10);
    assertThat(large.workers).isOne();
  }

  @Test
  void filesStayFewOverManyRoundsThatTouchAGiant() {
    Chain chain = new Chain(4000);
    int atFirst = chain.keptFiles();
    for (int hundred = 0; hundred < 4; hundred++) {
      chain.rounds(100, 0.5);
      assertThat(chain.keptFiles()).isLessThan(atFirst + 60);
    }
    StoredAnalysis analysis =
        StoredAnalysis.read(chain.files, chain.result.analysis().file()).orElseThrow();
    assertThat(analysis.blocks()).isNotEmpty().allMatch(block -> block.subBlocks().size() < 40);
    assertThat(chain.result.upkeep().baseDue()).isNotNull();
    chain.assertEqualsAFullJob();
  }

  @Test
  void theTilesOfLargeLayersAreJoined() {
    Chain chain = new Chain(4000);
    chain.limits = new IncrementalFlow.Limits(0.1, 256, 0.1);
    int atFirst = chain.keptFiles();
    for (int round = 0; round < 160; round++) {
      chain.change(1);
      chain.round();
    }
    assertThat(chain.keptFiles()).isLessThan(atFirst + 100);
    chain.assertEqualsAFullJob();
  }

  @Test
  void roundsAdoptFoldsThatEndLaterAndCatchUpFromAFullJob() {
    Chain chain = new Chain(2000);
    chain.limits = new IncrementalFlow.Limits(0.5, 1 << 20, 0.1, 16);
    int folds = 0;
    for (int step = 0; step < 20; step++) {
      MatchResult folded = chain.result;
      chain.rounds(5, 0.1);
      if (folded.upkeep().foldDue()) {
        Flow fold = flow -> new FoldFlow(JOB, folded).run(flow, 16);
        chain.fold = (FoldFlow.Folded) chain.run(fold).commit().result();
        folds++;
      }
    }
    chain.rounds(1, 0);
    JobTables tables =
        StoredAnalysis.read(chain.files, chain.result.analysis().file()).orElseThrow().tables();
    assertThat(folds).isPositive();
    assertThat(tables.keys().overlays()).hasSizeLessThan(10);
    chain.assertEqualsAFullJob();

    MatchResult base = chain.inFull();
    Snapshot ofBase = chain.snapshot();
    chain.rounds(10, 0.1);
    chain.result = base;
    chain.seen = ofBase;
    chain.rounds(1, 0);
    chain.assertEqualsAFullJob();
  }

  private static FlowContext counting(FlowContext flow, int[] tasks) {
    return (FlowContext)
        Proxy.newProxyInstance(
            FlowContext.class.getClassLoader(),
            new Class<?>[] {FlowContext.class},
            (_, method, arguments) -> {
              if (method.getName().startsWith("submit")) {
                for (Object task : (List<?>) arguments[2]) {
                  tasks[0]++;
                  tasks[1] += Wire.encode(((Task<?>) task).work()).length;
                }
              }
              return method.invoke(flow, arguments);
            });
  }
}
