package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.Origin;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.metadata.batch.ChangesBetween;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which job a job builds on, and when it runs in full. */
class ParentsTest extends NightsFixture {
  private static final int RECORDS = 2000;
  private static final int GIANT = 6000;
  private static final int NIGHTS = Integer.getInteger("nights.count", 365);
  private static final String JOB =
      "{dataset: d, fields: {k: {from: v, normalize: [fold]}}, blocking: [[k]], threshold: 1,"
          + " compare: [{field: id, levels: [{jaro_winkler: 0.8, weight: 2}]}]}";

  private final Random random = new Random(1);
  private String first;

  @BeforeEach
  void firstNight() throws IOException {
    change(IntStream.range(0, RECORDS));
    first = run(JOB);
  }

  @Test
  void onlyJobsWithTheSamePairsAndLevelsAreKin() {
    assertThat(result(first).origin()).isEqualTo(new Origin(null, null, Origin.NO_PARENT));
    for (String other :
        List.of(
            JOB.replace("[fold]", "[]"),
            JOB.replace("[[k]]", "[[k], [v]]"),
            JOB.replace("0.8", "0.9"),
            JOB.replace("jaro_winkler", "token_jaccard"))) {
      assertThat(result(run(other)).origin().parent()).as(other).isNull();
    }
    String tuned = JOB.replace("weight: 2", "weight: 3").replace("threshold: 1", "prior: -1");
    assertThat(result(run(tuned)).origin()).isEqualTo(new Origin(first, 0L, null));
  }

  @Test
  void theParentHasTheLatestSnapshotAndThenTheSameWeights() throws IOException {
    String tuned = JOB.replace("weight: 2", "weight: 3");
    run(tuned);
    assertThat(result(run(JOB)).origin().parent()).isEqualTo(first);
    change(IntStream.of(1));
    String later = run(tuned);
    change(IntStream.of(2, RECORDS));
    start(JOB, true);
    drop(run(JOB));
    assertThat(result(run(JOB)).origin()).isEqualTo(new Origin(later, 2L, null));
  }

  @Test
  void aFullJobHasNoParentButCanBeOne() {
    String full = finish(start(JOB, false));
    assertThat(result(full).origin().parent()).isNull();
    assertThat(result(run(JOB)).origin().parent()).isEqualTo(full);
  }

  @Test
  void manyChangesOrMasksMakeAFullJob() throws IOException {
    limits = new IncrementalFlow.Limits(0.05, 1 << 20, 0.04);
    assertThat(afterChanging(150).fullBecause()).contains("more than 5% of the records");
    assertThat(afterChanging(1).parent()).isNotNull();
    assertThat(afterChanging(95).parent()).isNotNull();
    assertThat(result(run(JOB)).origin().parent()).as("nothing has changed").isNotNull();
    assertThat(afterChanging(1).fullBecause()).contains("outdated");
  }

  @Test
  void aDeltaOfMostlyUnchangedRecordsGivesAFullJobsAnswers() throws IOException {
    random.setSeed(1);
    change(IntStream.range(0, 50));
    change(IntStream.of(100, 200));
    String job = run(JOB);
    assertThat(result(job).origin()).isEqualTo(new Origin(first, 2L, null));
    assertThat(answers(job)).isEqualTo(expected(job));
  }

  @Test
  void aJobThatMissesANewRecordFailsItsCheck() throws IOException {
    change(IntStream.of(1, RECORDS));
    String job = start(JOB, true);
    SnapshotChanges changes = cluster.query(new ChangesBetween(first, job));
    Snapshot none = new Snapshot(List.of());
    Flow later = buildingOn(first, job, new SnapshotChanges(none, none, none, changes.gained()));
    Flow blind = context -> later.run(context); // It has no fallback.

    assertThat(changes.gained()).isOne();
    assertThatThrownBy(() -> play("test", blind))
        .hasMessageContaining("coverage check failed for records");
  }

  @Test
  void changesInAGiantMakeAFullJobOnlyIfThatIsCheaper() throws IOException {
    limits = new IncrementalFlow.Limits(1000, 1000, 1000);
    assertThat(afterPutting(GIANT, "giant").parent()).as("only new pairs").isNotNull();
    assertThat(afterPutting(GIANT / 10, "Giant").parent()).as("most pairs stay").isNotNull();
    assertThat(afterPutting(GIANT, "GIANT").fullBecause()).contains("most pairs of its largest");
  }

  @Test
  void changesInNearlyEveryBlockMakeAFullJob() throws IOException {
    int blocks = 2000;
    afterPutting(60 * blocks, id -> "block " + id % blocks);

    assertThat(afterPutting(blocks, id -> "Block " + id % blocks).parent()).isNotNull();
    assertThat(afterPutting(6 * blocks, id -> "BLOCK " + id % blocks).fullBecause())
        .contains("nearly all blocks");
  }

  private Origin afterPutting(int records, String value) throws IOException {
    return afterPutting(records, _ -> value);
  }

  private Origin afterPutting(int records, IntFunction<String> value) throws IOException {
    String rows =
        IntStream.range(0, records)
            .mapToObj(id -> "a member of the giant " + id + "," + value.apply(id) + "\n")
            .collect(Collectors.joining("", "id,v\n", ""));
    datasets.load(
        "d", caller("k" + keys++), ReadOptions.DEFAULT.withSource("g"), null, csv(rows), null);
    return finishAlone(start(JOB.replace("threshold: 1", "threshold: 9"), true)).origin();
  }

  @Test
  void theLossOfAnyFileThatARoundReadsMakesAFullJob() throws IOException {
    String parent = first;
    for (int file = 0; file < filesThatAreRead(parent).size(); file++) {
      files.lose(filesThatAreRead(parent).get(file).name());
      change(random.ints(0, RECORDS).distinct().limit(100));
      String child = run(JOB);
      assertThat(result(child).origin().fullBecause()).contains("building on " + parent);
      drop(parent);
      parent = child;
    }
    assertThat(answers(parent)).isEqualTo(expected(parent));
  }

  private List<FileRef> filesThatAreRead(String job) {
    MatchResult result = result(job);
    return FileRefs.in(
        result, StoredAnalysis.read(files, result.analysis().file()).orElseThrow().tables());
  }

  @Test
  void aYearOfASmallDataSetStaysFlat() throws IOException {
    // A full job takes 16 kB here, and the manifest and counts of each later one up to 5 kB.
    int[] mostFiles = keepSevenJobsForAYear(2, 7 * 6000);
    assertThat(mostFiles[1]).isLessThanOrEqualTo(mostFiles[0] * 11 / 10);
  }

  @Test
  @KnownIssue(
      value = "each job's manifest and counts outweigh a tiny result",
      failsAt = "bytes of the kept jobs")
  void sevenJobsOfATinyDataSetTakeThreeFullOnesAtMost() throws IOException {
    keepSevenJobsForAYear(2, 0);
  }

  @Test
  void aYearWithSevenKeptJobsStaysFlat() throws IOException {
    // Enough pairs to outweigh the manifests.
    change(IntStream.range(RECORDS, 6 * RECORDS));
    drop(first);
    first = run(JOB);
    int[] mostFiles = keepSevenJobsForAYear(12, 0);
    assertThat(IntStream.of(mostFiles)).allMatch(most -> most < 150);
    assertThat(mostFiles[1]).isLessThanOrEqualTo(mostFiles[0] * 11 / 10);
  }

  /**
   * The jobs may take three times the bytes of a full one, and so many more. Returns the most files
   * in each half of the year.
   */
  private int[] keepSevenJobsForAYear(int changes, long fixedBytes) throws IOException {
    long fullBytes = jobFiles().stream().mapToLong(FileRef::size).sum();
    Deque<String> kept = new ArrayDeque<>(List.of(first));

    int[] mostFiles = new int[2];
    int[] mostState = new int[2];
    int[] mostOfEntities = new int[2];
    int full = 0;
    for (int night = 0; night < NIGHTS; night++) {
      full += afterChanging(changes).parent() == null ? 1 : 0;
      kept.add(cluster.read(state -> state.runs().all().getLast().pin()));
      if (kept.size() > 7) {
        drop(kept.remove());
      }
      compact();
      // Each job has a directory and a file of tables. The oldest has its steps and its layers too.
      assertThat(entityFiles()).hasSizeLessThanOrEqualTo(2 * 7 + 7 + 7);
      int half = 2 * night / NIGHTS;
      mostOfEntities[half] = Math.max(mostOfEntities[half], entityFiles().size());
      mostFiles[half] = Math.max(mostFiles[half], jobFiles().size());
      mostState[half] = Math.max(mostState[half], cluster.read(s -> Wire.encode(s.runs()).length));
      assertThat(jobFiles().stream().mapToLong(FileRef::size).sum())
          .as("bytes of the kept jobs")
          .isLessThan(3 * fullBytes + fixedBytes);
    }
    assertThat(full).isLessThanOrEqualTo(NIGHTS / 30);

    assertThat(mostOfEntities[1]).isLessThanOrEqualTo(mostOfEntities[0] * 11 / 10);
    assertThat(mostState[1]).isLessThanOrEqualTo(mostState[0] * 11 / 10);
    assertThat(answers(kept.getLast())).isEqualTo(expected(kept.getLast()));
    kept.forEach(this::drop);
    assertThat(jobFiles()).isEmpty();
    assertThat(entityFiles()).isEmpty();
    return mostFiles;
  }

  private List<String> entityFiles() {
    return files.names().stream().filter(name -> name.startsWith("entities-")).toList();
  }

  private List<FileRef> jobFiles() {
    return files.names().stream()
        .filter(name -> name.startsWith("job-"))
        .map(name -> cluster.read(state -> state.files().find(name)).orElseThrow())
        .toList();
  }

  private Origin afterChanging(int records) throws IOException {
    change(random.ints(0, RECORDS).distinct().limit(records));
    return result(run(JOB)).origin();
  }

  /** The unused field makes the first segments too large for packs, as real ones are. */
  private void change(IntStream ids) throws IOException {
    String rows =
        ids.mapToObj(id -> id + ",w" + random.nextInt(RECORDS / 8) + "," + noise() + "\n")
            .collect(Collectors.joining("", "id,v,unused\n", ""));
    ReadOptions options = ReadOptions.DEFAULT.withSource("a");
    datasets.load("d", caller("k" + keys++), options, null, csv(rows), null);
  }

  private String noise() {
    return new BigInteger(320, random).toString(36);
  }
}
