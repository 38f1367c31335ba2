package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

/** Tiles that would take over 30 MiB must fit a heap that is little more than a scorer's memory. */
class ScorerMemoryIT {
  private static final long MEMORY = 8 << 20;

  public static void main(String[] arguments) {
    Random random = new Random(1);
    // Every line of every level table has a bit.
    score(4, 6, 1, 4096, row -> row);
    // Most pairs have an outcome of their own.
    score(22, 1, 0.1, 1400, _ -> random.nextInt(2));
    // The same two kinds with factored pages.
    score(8, 6, 1, 4096, row -> row);
    score(22, 1, 1, 1400, _ -> random.nextInt(2));
  }

  @Test
  void aScorerKeepsToItsMemory() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-Xmx20m",
                "-cp",
                System.getProperty("java.class.path"),
                ScorerMemoryIT.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static void score(
      int fields, int levels, double weight, int size, IntUnaryOperator values) {
    List<Comparison.Level> ladder =
        IntStream.range(0, levels)
            .mapToObj(
                d -> new Comparison.Level(new Condition.Within(BigDecimal.valueOf(d)), weight))
            .toList();
    List<Comparison> comparisons =
        IntStream.range(0, fields).mapToObj(f -> new Comparison("f" + f, ladder, 0)).toList();
    Scorer scorer = Scorers.create(new ScoreModel(0, comparisons), MEMORY);
    Scorer.Rows rows =
        scorer.prepare(
            Stream.generate(() -> column(size, values)).limit(fields).toArray(Column[]::new));
    long[] pairs = {0};
    scorer.scoreTile(
        rows,
        rows,
        null,
        (_, _, _, _, page) ->
            pairs[0] +=
                IntStream.range(0, page.counts().length)
                    .filter(page::hasPairs)
                    .map(index -> page.counts()[index])
                    .sum());
    assertThat(pairs[0]).isEqualTo(size * (size - 1L) / 2);
  }

  private static Column column(int size, IntUnaryOperator values) {
    return Column.of(
        IntStream.range(0, size).map(values).mapToObj(v -> List.of(Integer.toString(v))).toList());
  }
}
