package org.evenmatch.bench;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.CommandLineOptionException;
import org.openjdk.jmh.runner.options.CommandLineOptions;
import org.openjdk.jmh.runner.options.OptionsBuilder;

/** Nanoseconds a pair, from columns to counted and compressed pages. See benchmarks/scoring.sh. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(1)
@Warmup(iterations = 4, time = 1)
@Measurement(iterations = 3, time = 1)
public class ScoreBenchmark {
  /** The rows of every workload. */
  public static final int ROWS = 4000;

  @Param public ScoreWorkload workload;

  private Column[] fields;
  private Scorer scorer;
  private long bytes;

  /** Takes JMH's options, and runs with the JIT options of a node. */
  public static void main(String[] arguments) throws CommandLineOptionException, RunnerException {
    CommandLineOptions given = new CommandLineOptions(arguments);
    OptionsBuilder options = new OptionsBuilder();
    if (given.getIncludes().isEmpty()) {
      options.include(ScoreBenchmark.class.getName());
    }
    options.parent(given).jvmArgsAppend(Scorers.JVM_OPTIONS.toArray(String[]::new));
    new Runner(options.build()).run();
  }

  @Setup
  public void generate() {
    ScoreWorkload.Block block = workload.block(ROWS);
    fields = block.fields();
    scorer = Scorers.create(block.model(), 256 << 20);
  }

  /** The first half of the rows against the second, as in RapidFuzz's {@code cdist}. */
  @Benchmark
  @OperationsPerInvocation(ROWS * ROWS / 4)
  public long tile() {
    return score(prepare(0, ROWS / 2), prepare(ROWS / 2, ROWS));
  }

  @Benchmark
  @OperationsPerInvocation(ROWS * 299 / 2 * 39 / 40)
  public long blocksOf300() {
    return blocks(300);
  }

  @Benchmark
  @OperationsPerInvocation(ROWS * 49 / 2)
  public long blocksOf50() {
    return blocks(50);
  }

  /** Neighbouring rows one pair at a time, as in the smallest blocks. */
  @Benchmark
  @OperationsPerInvocation(ROWS - 1)
  public CodePage singlePairs() {
    long[] outcomes = new long[ROWS - 1];
    int[] left = IntStream.range(0, ROWS - 1).toArray();
    scorer.scorePairs(fields, left, IntStream.range(1, ROWS).toArray(), ROWS - 1, outcomes);
    return CodePage.of(outcomes, ROWS - 1);
  }

  private long blocks(int size) {
    for (int first = 0; first + size <= ROWS; first += size) {
      Scorer.Rows rows = prepare(first, first + size);
      score(rows, rows);
    }
    return bytes;
  }

  private long score(Scorer.Rows left, Scorer.Rows right) {
    scorer.scoreTile(left, right, null, (_, _, _, _, page) -> bytes += page.packed().length);
    return bytes;
  }

  private Scorer.Rows prepare(int from, int to) {
    Column[] block = select(fields, IntStream.range(from, to).toArray());
    return scorer.prepare(select(block, scorer.order(block)));
  }

  private static Column[] select(Column[] columns, int[] rows) {
    return Stream.of(columns).map(c -> c.select(rows, 0, rows.length)).toArray(Column[]::new);
  }
}
