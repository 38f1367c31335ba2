package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.faults.Op.Kind;
import org.evenmatch.faults.Violation.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants each kind of wrong answer in a made-up history, and expects the checker to name it. */
class CheckerTest {
  private static final String DATASET = "books";
  private static final History.Setup SETUP = new History.Setup(5, 1200);
  private static final Catalog CATALOG = SETUP.catalog(DATASET);
  private static final List<Integer> LOADS = numbers(false);
  private static final int A = LOADS.get(0);
  private static final int B = LOADS.get(1);
  private static final int DELETION = numbers(true).getFirst();

  private History history = new History(SETUP, Writer.nullWriter());

  @Test
  void acceptsBatchesThatWereUnknownOrConcurrentInAnyOneOrder() {
    for (List<Integer> order :
        List.of(
            List.of(0),
            List.of(0, B),
            List.of(0, A, DELETION, B),
            List.of(0, DELETION, B, A),
            List.of(0, B, A, DELETION))) {
      history = new History(SETUP, Writer.nullWriter());
      batch(0, 0, 0);
      batch(A, 10, 3);
      batch(B, 20, Op.ABANDONED);
      batch(DELETION, 30, 0);
      job("job-1", 30, order);
      assertThat(broken()).as("%s", order).isEmpty();
    }
  }

  @Test
  void findsALostLoadAndALostDeletion() {
    batch(0, 0, 0);
    batch(A, 10, 0);
    job("job-1", 20, List.of(0));
    assertThat(broken()).containsOnly(Rule.LOST_BATCH);

    history = new History(SETUP, Writer.nullWriter());
    batch(0, 0, 0);
    batch(DELETION, 10, 0);
    job("job-1", 20, List.of(0));
    assertThat(broken()).containsOnly(Rule.LOST_BATCH);
  }

  @Test
  void findsABatchWhoseLastByteCameAfterTheJobsId() {
    batch(0, 0, 0);
    Op slow = batch(A, 10, 0);
    slow.lastByte = 30;
    slow.end = 35;
    job("job-1", 20, List.of(0, A));
    assertThat(broken()).containsOnly(Rule.FUTURE_BATCH);
  }

  @Test
  void findsBatchesAppliedAgainstTheClock() {
    batch(0, 0, 0);
    batch(A, 10, 0);
    batch(B, 20, 0);
    job("job-1", 30, List.of(0, B, A));
    assertThat(broken()).containsOnly(Rule.BATCH_ORDER);
  }

  @Test
  void findsAnUnknownBatchThatVanishesMovesOrSlipsIn() {
    for (List<Integer> later :
        List.of(List.of(0), List.of(0, B), List.of(0, B, A), List.of(0, DELETION, A))) {
      history = new History(SETUP, Writer.nullWriter());
      batch(0, 0, 0);
      List.of(A, B, DELETION).forEach(number -> batch(number, 10, 3));
      job("job-1", 20, List.of(0, A));
      job("job-2", 60, later);
      assertThat(broken()).as("%s", later).containsOnly(Rule.BATCH_ORDER);
    }
  }

  @Test
  void findsHalfABatch() {
    batch(0, 0, 0);
    batch(A, 10, 3);
    List<Row> rows = new ArrayList<>(CATALOG.batch(A).rows());
    rows.subList(1, rows.size() - Tags.BATCHES).clear();
    Op read = job("job-1", 20, List.of(0, A));
    read.digest =
        all(new HarnessOracle()
                .match(List.of(CATALOG.batch(0), new Catalog.Batch(rows, List.of()))))
            .build();
    assertThat(broken()).containsOnly(Rule.WRONG_PAIRS);
  }

  @Test
  void findsOnePairLostDoubledReplacedOrOffByTheLastBit() {
    batch(0, 0, 0);
    Op read = job("job-1", 20, List.of(0));
    List<Consumer<HarnessOracle.Result>> mistakes =
        List.of(
            result -> result.scores()[7] = Double.NaN,
            result -> result.scores()[7] = Math.nextUp(result.scores()[7]),
            result -> {
              result.left()[7] = result.left()[8];
              result.right()[7] = result.right()[8];
              result.scores()[7] = result.scores()[8];
            });
    for (Consumer<HarnessOracle.Result> mistake : mistakes) {
      HarnessOracle.Result result = result(List.of(0));
      mistake.accept(result);
      read.digest = all(result).build();
      assertThat(broken()).containsOnly(Rule.WRONG_PAIRS);
    }
  }

  @Test
  void findsWrongFiltersEntitiesAndReports() {
    batch(0, 0, 0);
    Op read = job("job-1", 20, List.of(0));
    HarnessOracle.Result result = result(List.of(0));
    Op filtered = op(Kind.PAIRS, "job-1", 50, 0);
    filtered.minScore = -7.3;
    filtered.digest = result.pairs(-7.3, List.of()).build();
    Op entities = op(Kind.ENTITIES, "job-1", 50, 0);
    entities.digest = result.entities(HarnessOracle.THRESHOLD);
    Op report = state("job-1", 50, JobHistory.COMMITTED);
    report.recordCount = result.ids().size();
    report.pairCount = read.digest.rows();
    report.scores = result.histogram();
    assertThat(broken()).isEmpty();

    filtered.digest = result.pairs(Math.nextUp(-7.3), List.of()).build();
    entities.digest = result.entities(6);
    report.pairCount--;
    assertThat(broken()).containsOnly(Rule.WRONG_PAIRS, Rule.WRONG_ENTITIES, Rule.WRONG_REPORT);
  }

  @Test
  void findsRowsBeforeTheCommit() {
    batch(0, 0, 0);
    job("job-1", 20, List.of(0));
    state("job-1", 27, "running");
    assertThat(broken()).isEmpty();
    op(Kind.PAIRS, "job-1", 24, 3).digest = new Digest(1, 1);
    assertThat(broken()).containsOnly(Rule.STATE_WENT_BACK);
  }

  @Test
  void findsWhatHappensToACommittedJob() {
    Map<Rule, List<Runnable>> mistakes =
        Map.of(
            Rule.STATE_WENT_BACK,
            List.of(
                () -> state("job-1", 50, "running"),
                () -> op(Kind.CANCEL, "job-1", 22, 0),
                () -> op(Kind.DROP_JOB, "job-1", 24, 0)),
            Rule.LOST_JOB,
            List.of(() -> op(Kind.PAIRS, "job-1", 50, 2)),
            Rule.WRONG_EXIT,
            List.of(
                () -> op(Kind.VERIFY, "job-1", 50, 1),
                () -> op(Kind.DROP_JOB, "job-1", 50, 2),
                () -> op(Kind.PAIRS, "job-1", 50, 4)),
            Rule.PARTIAL_READ,
            List.of(() -> op(Kind.PAIRS, "job-1", 50, 3).leftFile = true),
            Rule.STUCK,
            List.of(() -> op(Kind.PAIRS, "job-1", 50, Op.HUNG), () -> op(Kind.RUN, "job-2", 50, 0)),
            Rule.REPEATED_JOB_ID,
            List.of(() -> op(Kind.RUN, "job-1", 50, 0).dataset = DATASET));
    mistakes.forEach(
        (rule, plants) -> {
          for (Runnable plant : plants) {
            history = new History(SETUP, Writer.nullWriter());
            batch(0, 0, 0);
            job("job-1", 20, List.of(0));
            plant.run();
            assertThat(broken()).containsOnly(rule);
          }
        });
  }

  @Test
  void excusesNoFailedJob() {
    op(Kind.RUN, "job-1", 20, 0);
    state("job-1", 30, JobHistory.FAILED);
    history.add(new Fault("too_few", "all", "match", 21, 40, true));
    assertThat(broken()).containsOnly(Rule.JOB_FAILED);
  }

  @Test
  void aDropExcusesOnlyAReadThatHadNotBegunOrTookOverAMinute() {
    batch(0, 0, 0);
    job("job-1", 20, List.of(0));
    op(Kind.DROP_JOB, "job-1", 50, 0);
    Op read = op(Kind.PAIRS, "job-1", 45, 2);
    read.end = 55;
    assertThat(broken()).isEmpty();
    read.begun = 46;
    assertThat(broken()).containsOnly(Rule.BROKEN_READ);
    read.end = 70_000;
    assertThat(broken()).isEmpty();
    read.exit = 1;
    assertThat(broken()).containsOnly(Rule.WRONG_EXIT);
  }

  @Test
  void findsALoadThatALateDropTook() {
    op(Kind.RELOAD, "", 10, 0);
    op(Kind.DESCRIBE, "", 20, 2);
    assertThat(broken()).containsOnly(Rule.LOST_BATCH);
  }

  @Test
  void findsAKeyThatWasAppliedTwice() {
    Op first = batch(0, 0, 0);
    Op repeat = op(Kind.REPEAT, "", 10, 0);
    first.key = repeat.key = "key";
    first.answer = repeat.answer = "batch 1";
    assertThat(broken()).isEmpty();
    repeat.answer = "batch 2";
    assertThat(broken()).containsOnly(Rule.APPLIED_TWICE);
  }

  @Test
  void findsAJobTooManyOrTooFewInTheList() {
    batch(0, 0, 0);
    job("job-1", 20, List.of(0));
    Op list = op(Kind.LIST, "", 90, 0);
    assertThat(broken()).containsOnly(Rule.LOST_JOB);
    list.records = List.of("job-1", "job-2");
    assertThat(broken()).containsOnly(Rule.APPLIED_TWICE);
    op(Kind.RUN, "", 50, 3);
    assertThat(broken()).isEmpty();
    op(Kind.DROP_JOB, "job-1", 60, 0);
    assertThat(broken()).containsOnly(Rule.STATE_WENT_BACK);
  }

  @Test
  void checksASavedHistoryAlike(@TempDir Path folder) throws IOException {
    batch(0, 0, 0);
    batch(A, 10, 0);
    job("job-1", 20, List.of(0));
    History saved = History.create(SETUP, folder.resolve("history"));
    history.ops().forEach(saved::add);
    assertThat(Checker.check(History.read(folder.resolve("history"))))
        .isNotEmpty()
        .isEqualTo(Checker.check(history));
  }

  @Test
  void findsAnUndoThatIsIgnoredOrDoneWithNothingToTakeBack() {
    String dataset = DATASET + Libraries.SUFFIX;
    var libraries = new Libraries(SETUP, dataset);
    int refused =
        IntStream.iterate(0, n -> n + 1).filter(libraries::isRefused).findFirst().orElseThrow();
    int undo =
        IntStream.range(0, refused)
            .filter(n -> libraries.change(n).kind() == Libraries.Kind.UNDO)
            .max()
            .orElseThrow();
    List<Op> changes = new ArrayList<>();
    for (int number = 0; number <= refused; number++) {
      boolean isUndo = libraries.change(number).kind() == Libraries.Kind.UNDO;
      changes.add(
          op(isUndo ? Kind.UNDO : Kind.CHANGE, "", 10L * number, number == refused ? 2 : 0));
      changes.getLast().dataset = dataset;
      changes.getLast().batch = number;
    }
    op(Kind.RUN, "job-1", 10L * undo + 5, 0).dataset = dataset;
    Op read = op(Kind.PAIRS, "job-1", 10L * refused, 0);

    read.digest = all(new HarnessOracle().match(List.of(libraries.after(undo + 1)))).build();
    assertThat(broken()).isEmpty();
    changes.getLast().exit = 0;
    assertThat(broken()).containsOnly(Rule.WRONG_UNDO);
    changes.getLast().exit = 2;
    read.digest = all(new HarnessOracle().match(List.of(libraries.after(undo)))).build();
    assertThat(broken()).containsOnly(Rule.WRONG_PAIRS);
  }

  @Test
  void measuresAgreeWithPublishedValues() {
    assertThat(Similarity.jaroWinkler("MARTHA", "MARHTA")).isCloseTo(0.961, within(0.001));
    assertThat(Similarity.jaroWinkler("DIXON", "DICKSONX")).isCloseTo(0.813, within(0.001));
    assertThat(Similarity.levenshtein("kitten", "sitting")).isEqualTo(3);
    assertThat(Similarity.fold("Brontë — STRAßE!")).isEqualTo("bronte strasse");
    assertThat(Similarity.within("1.1", "1.0", "0.1")).isTrue();
  }

  private static List<Integer> numbers(boolean deletions) {
    return IntStream.range(1, Tags.BATCHES)
        .boxed()
        .filter(n -> CATALOG.batch(n).rows().isEmpty() == deletions)
        .toList();
  }

  private static HarnessOracle.Result result(List<Integer> order) {
    return new HarnessOracle().match(order.stream().map(CATALOG::batch).toList());
  }

  private static Digest.Builder all(HarnessOracle.Result result) {
    return result.pairs(Double.NEGATIVE_INFINITY, List.of());
  }

  private List<Rule> broken() {
    return Checker.check(history).stream().map(Violation::rule).toList();
  }

  private Op op(Kind kind, String job, long start, int exit) {
    Op op = Op.of(kind, job);
    op.start = start;
    op.lastByte = start;
    op.end = start + 2;
    op.exit = exit;
    return history.add(op);
  }

  private Op batch(int number, long start, int exit) {
    Op op = op(Kind.BATCH, "", start, exit);
    op.dataset = DATASET;
    op.batch = number;
    return op;
  }

  private Op state(String job, long start, String state) {
    Op op = op(Kind.REPORT, job, start, 0);
    op.state = state;
    return op;
  }

  /** A job that commits 10 ms after its start and is then read. Returns the read. */
  private Op job(String id, long start, List<Integer> snapshot) {
    op(Kind.RUN, id, start, 0).dataset = DATASET;
    op(Kind.WAIT, id, start + 2, 0).end = start + 10;
    Op read = op(Kind.PAIRS, id, start + 11, 0);
    Digest.Builder rows = all(result(snapshot));
    read.digest = rows.build();
    read.tags = rows.tags;
    return read;
  }
}
