package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.Origin;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded histories, in which every job builds on an earlier one and must equal a full job. For more
 * of them, set {@code nights.seeds} and {@code nights.first}.
 */
class NightHistoriesTest extends NightsFixture {
  private static final int NIGHTS = 6;
  private static final List<String> SOURCES = List.of("a", "b", "c");

  /** What each library would send as its dump. */
  private final Map<String, Map<String, byte[]>> holdings = new HashMap<>();

  private final Map<String, Map<String, byte[]>> beforeLatest = new HashMap<>();
  private final Map<String, Answers> kept = new LinkedHashMap<>();
  private Random random;
  private Random decisions;
  private NightlyRecords records;

  static IntStream seeds() {
    int first = Integer.getInteger("nights.first", 0);
    return IntStream.range(first, first + Integer.getInteger("nights.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyJobEqualsAFullOneAndStaysSo(int seed) throws IOException {
    play(seed, UnaryOperator.identity());
  }

  static IntStream someSeeds() {
    return seeds().filter(seed -> seed % 2 == 0);
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void soDoesEveryJobAcrossSources(int seed) throws IOException {
    play(seed, yaml -> yaml + "\nlink: across_sources\n");
  }

  static IntStream halfTheSeeds() {
    return seeds().filter(seed -> seed % 2 == 0);
  }

  @ParameterizedTest
  @MethodSource("halfTheSeeds")
  void soDoesEveryJobThatCountsValues(int seed) throws IOException {
    play(seed, yaml -> yaml.replace("exact: true", "exact: true, rarer_than: " + (3 + seed % 5)));

    assertThat(kept.keySet()).allMatch(job -> result(job).commonValues() != null);
  }

  private void play(int seed, UnaryOperator<String> option) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    decisions = new Random(seed);
    records =
        new NightlyRecords(
            List.of(NightlyRecords.Kind.values()).get(seed % 3), random, pick(List.of(8, 40, 120)));
    limits = new IncrementalFlow.Limits(1000, 1000, Double.MAX_VALUE);
    entityLimits = new IncrementalEntityFlow.Limits(1000, 1000, 400);
    workers = pick(List.of(1, 2, 5, 9));
    for (String source : SOURCES) {
      load(source, false, changes(records.size(), false));
    }
    beforeLatest.clear();
    String yaml = option.apply(records.job());
    check(run(yaml));
    for (int night = 0; night < NIGHTS; night++) {
      for (int steps = random.nextInt(5); steps > 0; steps--) {
        change(pick(SOURCES));
      }
      IntStream.range(0, decisions.nextInt(6)).forEach(_ -> override());
      yaml = random.nextInt(4) == 0 ? option.apply(records.job()) : yaml;
      workers = random.nextInt(4) == 0 ? pick(List.of(1, 2, 5, 9)) : workers;
      String job = start(yaml, true);
      // These come too late for the job, and may hit its parent.
      if (random.nextBoolean()) {
        change(pick(SOURCES));
      }
      for (String older : List.copyOf(kept.keySet())) {
        if (random.nextInt(3) == 0) {
          kept.remove(older);
          drop(older);
        }
      }
      Origin origin = result(finish(job)).origin();
      if (origin.parent() == null) {
        assertThat(origin.fullBecause()).as("only if all its pairs went").contains("outdated");
      }
      check(job);
    }
    kept.forEach((job, answers) -> requireEqual(answers(job), answers));
  }

  private void check(String job) {
    kept.put(job, expected(job));
    requireEqual(answers(job), kept.get(job));
  }

  private static void requireEqual(Answers found, Answers expected) {
    assertThat(found.report()).isEqualTo(expected.report());
    assertThat(found.scores()).isEqualTo(expected.scores());
    assertThat(found.pairs().equals(expected.pairs())).as("pairs").isTrue();
    assertThat(found.matches().equals(expected.matches())).as("matches").isTrue();
    assertThat(found.entities()).isEqualTo(expected.entities());
  }

  /** The log refuses a contradiction, and a pair that has no decision to forget. */
  private void override() {
    String one = "a:r" + decisions.nextInt(4);
    String other = "b:r" + decisions.nextInt(4);
    Decision.Note note =
        new Decision.Note(
            decisions.nextBoolean() ? Decision.Kind.TOGETHER : Decision.Kind.APART, 0, "", "");
    Decision decision = decisions.nextInt(3) == 0 ? null : Decision.of(one, other, note);
    cluster.submit(new ChangeOverrides("d", "k" + keys++, 0, decision, List.of(one, other), null));
  }

  private void change(String source) throws IOException {
    int count = 1 + random.nextInt(random.nextBoolean() ? 3 : records.size() / 2);
    switch (random.nextInt(10)) {
      case 0, 1 -> {
        Map<String, byte[]> dump = new TreeMap<>(holdings.get(source));
        dump.keySet().removeAll(changes(random.nextInt(3), false).keySet());
        dump.putAll(changes(dump.isEmpty() ? count : count - 1, false));
        load(source, true, dump);
      }
      case 2 -> {
        List<String> ids = new ArrayList<>(changes(count, random.nextBoolean()).keySet());
        ReadOptions options = ReadOptions.DEFAULT.withSource(source);
        datasets.delete("d", caller("k" + keys++), options, files("a.txt", String.join("\n", ids)));
        renew(source).keySet().removeAll(ids);
      }
      case 3 -> {
        if (beforeLatest.containsKey(source)) {
          datasets.undo("d", source, caller("k" + keys++));
          holdings.put(source, beforeLatest.remove(source));
        }
      }
      case 4, 5 -> compact();
      case 6 -> load(source, false, changes(records.size(), true));
      case 7 -> {
        // A batch without a source may replace a source's records.
        if (records.kind() != NightlyRecords.Kind.MARC) {
          send(null, false, Map.of("", records.record(source + ":r" + count, false)));
        }
        cluster.setLeader("a");
      }
      default -> load(source, false, changes(count, false));
    }
  }

  private Map<String, byte[]> changes(int count, boolean inGiant) {
    Map<String, byte[]> rows = new TreeMap<>();
    for (int row = 0; row < count; row++) {
      String id = (inGiant ? "g" : "r") + random.nextInt(records.size() * 3 / 2);
      rows.put(id, records.record(id, inGiant));
    }
    return rows;
  }

  private void load(String source, boolean replace, Map<String, byte[]> rows) throws IOException {
    send(source, replace, rows);
    Map<String, byte[]> holding = renew(source);
    holding.keySet().removeIf(_ -> replace);
    holding.putAll(rows);
  }

  private void send(String source, boolean replace, Map<String, byte[]> rows) throws IOException {
    datasets.load(
        "d",
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource(source).withPrefixedIds(true),
        replace ? Replacement.upTo(100) : null,
        List.of(records.file(rows.values())).iterator(),
        null);
  }

  private Map<String, byte[]> renew(String source) {
    beforeLatest.put(source, holdings.getOrDefault(source, Map.of()));
    holdings.put(source, new TreeMap<>(beforeLatest.get(source)));
    return holdings.get(source);
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
