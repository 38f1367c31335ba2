package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Hello;
import org.junit.jupiter.api.Test;

/** The rule for starting without a leader, against every combination of faults on five voters. */
final class RecoveryQuorumTest {
  private static final long COMMITTED = 20;
  private static final long OLD = 10;
  private static final Voters FIVE =
      Voters.of(
          Stream.of("a", "b", "c", "d", "e").map(name -> new Voter(name + ".1", name)).toList());

  private enum Fate {
    INTACT,
    SILENT,
    WIPED,
    ROLLED_BACK,
    TORN
  }

  @Test
  void startWithoutTheOperatorKeepsWhatABareMajorityCommittedOnAnyTwoBadDisks() {
    for (List<Fate> fates : allFates()) {
      int badDisks = 5 - count(fates, Fate.INTACT) - count(fates, Fate.SILENT);
      for (int running = 0; running < 1 << 5 && badDisks <= 2; running++) {
        int bits = running;
        Predicate<Voter> hasRun =
            voter -> {
              int number = FIVE.current().indexOf(voter);
              return (bits >> number & 1) == 1 && fates.get(number) == Fate.INTACT;
            };
        Optional<RecoveryQuorum> safe = quorum(fates).filter(it -> it.safe(it.reports(), hasRun));

        safe.ifPresent(it -> assertThat(it.best().index()).as("%s", fates).isEqualTo(COMMITTED));
        if (count(fates, Fate.SILENT) == 0) {
          assertThat(safe).as("%s", fates).isPresent();
        }
      }
    }
  }

  @Test
  void fourVotersStartByThemselvesIfThreeHaveKeptTheirProcess() {
    RecoveryQuorum four = fourOfFive();

    assertThat(four.safe(four.reports(), voter -> "abc".contains(voter.name()))).isTrue();
    assertThat(four.safe(four.reports(), voter -> "ab".contains(voter.name()))).isFalse();
  }

  @Test
  void fourVotersStartByThemselvesIfTheFifthShowsThatItHasNoMore() {
    RecoveryQuorum four = fourOfFive();
    BiPredicate<Long, Health> safe =
        (index, health) ->
            four.safe(List.of(report("e", List.of(log("e", index, FIVE, health)))), _ -> false);

    assertThat(safe.test(COMMITTED, Health.WHOLE)).isTrue();
    assertThat(safe.test(COMMITTED + 1, Health.WHOLE)).isFalse();
    assertThat(safe.test(OLD, Health.DAMAGED)).isFalse();
    assertThat(moved("a").safe(moved("a").reports(), _ -> false)).isTrue();
  }

  private static RecoveryQuorum fourOfFive() {
    return quorum(List.of(Fate.INTACT, Fate.INTACT, Fate.INTACT, Fate.INTACT, Fate.SILENT))
        .orElseThrow();
  }

  @Test
  void startOnTheOperatorsWordKeepsWhatABareMajorityCommitted() {
    int safe = 0;
    for (List<Fate> fates : allFates()) {
      int badDisks = 5 - count(fates, Fate.INTACT) - count(fates, Fate.SILENT);
      boolean tolerated =
          count(fates, Fate.SILENT) == 0 ? badDisks <= 2 : count(fates, Fate.ROLLED_BACK) <= 1;
      Optional<RecoveryQuorum> quorum = quorum(fates).filter(RecoveryQuorum::safeWithoutOldDisks);
      if (tolerated && quorum.isPresent()) {
        assertThat(quorum.get().best().index()).as("%s", fates).isEqualTo(COMMITTED);
        safe++;
      }
    }
    assertThat(safe).isGreaterThan(100);
  }

  @Test
  void startsWithFourIntactVotersOrWithThreeIfAllAnswer() {
    for (List<Fate> fates : allFates()) {
      int intact = count(fates, Fate.INTACT);
      if (intact >= 4 || (intact == 3 && count(fates, Fate.SILENT) == 0)) {
        assertThat(quorum(fates).filter(RecoveryQuorum::safeWithoutOldDisks))
            .as("%s", fates)
            .isPresent();
      }
      if (count(fates, Fate.SILENT) >= 2 || count(fates, Fate.WIPED) >= 3) {
        assertThat(quorum(fates).filter(RecoveryQuorum::safeWithoutOldDisks))
            .as("%s", fates)
            .isEmpty();
      }
    }
  }

  @Test
  void changeOfVotersNeedsEnoughOfBothSides() {
    List<Voter> next = new ArrayList<>(FIVE.current().subList(0, 4));
    next.add(new Voter("f.1", "f"));
    Voters joint = new Voters(next, FIVE.current());
    Function<String, RecoveryQuorum> answering =
        names ->
            RecoveryQuorum.of(
                    Arrays.stream(names.split(""))
                        .map(
                            name ->
                                report(name, List.of(log(name, COMMITTED, joint, Health.WHOLE))))
                        .toList())
                .orElseThrow();

    assertThat(answering.apply("abcf").safeWithoutOldDisks()).isFalse();
    assertThat(answering.apply("abce").safeWithoutOldDisks()).isFalse();
    assertThat(answering.apply("abcef").safeWithoutOldDisks()).isTrue();
    assertThat(answering.apply("abcd").successors()).isEqualTo(Voters.of(next));
  }

  @Test
  void forcedStartGivesThoseWhoAnswerABareMajority() {
    for (int answering = 1; answering <= 5; answering++) {
      List<Fate> fates = new ArrayList<>(Collections.nCopies(5, Fate.SILENT));
      Collections.fill(fates.subList(0, answering), Fate.INTACT);

      assertThat(quorum(fates).orElseThrow().successors().current())
          .hasSize(Math.min(5, 2 * answering - 1));
    }
  }

  @Test
  void restoredVotersWithNewNamesAreKnownByTheirLogs() {
    RecoveryQuorum quorum =
        RecoveryQuorum.of(Stream.of("a", "b", "c", "d").map(v -> holding("new-" + v, v)).toList())
            .orElseThrow();

    assertThat(quorum.safeWithoutOldDisks()).isTrue();
    assertThat(quorum.successors().current())
        .extracting(voter -> voter.name() + " at " + voter.address())
        .containsExactly(
            "new-a at new-a", "new-b at new-b", "new-c at new-c", "new-d at new-d", "e at e");
  }

  /** Its log lists files that the backups of the other nodes lack. */
  @Test
  @KnownIssue(value = "a restore does not notice one newer folder", failsAt = "starts from it")
  void aRestoreDoesNotStartFromTheOneFolderThatWasNotPutBack() {
    List<RaftNodeReport> reports = new ArrayList<>();
    Stream.of("a", "b", "c", "d").forEach(name -> reports.add(holding(name, name)));
    reports.add(report("e", "e", 1, List.of(log("e", 1000 * COMMITTED, FIVE, Health.WHOLE))));
    RecoveryQuorum quorum = RecoveryQuorum.of(reports).orElseThrow();

    assertThat(quorum.safe(reports, _ -> false) && quorum.best().index() > COMMITTED)
        .as("starts from it")
        .isFalse();
  }

  @Test
  void restoredVotersWithEachOthersNamesAreKnownByTheirLogs() {
    List<RaftNodeReport> reports =
        List.of(holding("b", "a"), holding("c", "b"), holding("e", "c"), holding("d", "d"));
    RecoveryQuorum quorum = RecoveryQuorum.of(reports).orElseThrow();

    assertThat(quorum.safeWithoutOldDisks()).isTrue();
    assertThat(quorum.successors().current())
        .extracting(Voter::name)
        .containsExactly("b", "c", "e", "d");
  }

  @Test
  void copyOfAVotersLogUnderAnotherVotersNameCountsAsDamaged() {
    List<RaftNodeReport> reports = List.of(holding("a", "b"), holding("b", "b"));

    assertThat(RecoveryQuorum.of(reports).orElseThrow().describe())
        .isEqualTo(
            "1 of 5 voters answer with their log; empty, old or damaged: a; no answer: c, d, e");
  }

  @Test
  void withoutARestoreAVoterCountsOnlyAtItsLoggedAddress() {
    RecoveryQuorum twoMoved = moved("a", "b");

    assertThat(moved("a").safeWithoutOldDisks()).isTrue();
    assertThat(twoMoved.safeWithoutOldDisks()).isFalse();
    assertThat(twoMoved.describe())
        .isEqualTo("3 of 5 voters answer with their log; moved: a from a, b from b");
    assertThat(moved("a", "b", "c", "d", "e").addresses()).isEmpty();
  }

  /** All five answer under their names, and these at other addresses. */
  private static RecoveryQuorum moved(String... names) {
    List<RaftNodeReport> reports = new ArrayList<>();
    for (Voter voter : FIVE.current()) {
      String name = voter.name();
      String address = List.of(names).contains(name) ? "new-" + name : name;
      reports.add(report(name, address, 0, List.of(log(name, COMMITTED, FIVE, Health.WHOLE))));
    }
    return RecoveryQuorum.of(reports).orElseThrow();
  }

  @Test
  void nodeCountsForOneVoterAndVoterForOneNode() {
    List<LogSummary> two =
        Stream.of("a", "b").map(name -> log(name, COMMITTED, FIVE, Health.WHOLE)).toList();
    List<RaftNodeReport> reports =
        List.of(report("x", "x", 1, two), holding("c", "d"), holding("y", "e"), holding("z", "e"));

    assertThat(RecoveryQuorum.of(reports).orElseThrow().describe())
        .isEqualTo("3 of 5 voters answer with their log; no answer: b, c");
  }

  @Test
  void formerVoterAloneCallsNoAddressOfItsLog() {
    assertThat(RecoveryQuorum.of(List.of(holding("f", "f"))).orElseThrow().addresses()).isEmpty();
  }

  /** A restored node, whose address is its name. */
  private static RaftNodeReport holding(String name, String writer) {
    return report(name, name, 1, List.of(log(writer, COMMITTED, FIVE, Health.WHOLE)));
  }

  /** The first three voters acknowledged the last entry. */
  private static Optional<RecoveryQuorum> quorum(List<Fate> fates) {
    List<RaftNodeReport> reports = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      String name = FIVE.current().get(i).name();
      switch (fates.get(i)) {
        case INTACT ->
            reports.add(
                report(name, List.of(log(name, i < 3 ? COMMITTED : OLD, FIVE, Health.WHOLE))));
        case ROLLED_BACK -> reports.add(report(name, List.of(log(name, OLD, FIVE, Health.WHOLE))));
        case TORN -> reports.add(report(name, List.of(log(name, OLD, FIVE, Health.TORN))));
        case WIPED -> reports.add(report(name, List.of()));
        case SILENT -> {}
      }
    }
    return RecoveryQuorum.of(reports);
  }

  private static LogSummary log(String name, long index, Voters voters, Health health) {
    return new LogSummary(new LogName(1, name + ".1"), 1, index, voters, health);
  }

  private static RaftNodeReport report(String name, List<LogSummary> logs) {
    return report(name, name, 0, logs);
  }

  private static RaftNodeReport report(
      String name, String address, long restored, List<LogSummary> logs) {
    return new RaftNodeReport(
        Hello.of("1"), name, address, 1, restored, false, null, false, false, logs, true);
  }

  private static int count(List<Fate> fates, Fate fate) {
    return Collections.frequency(fates, fate);
  }

  private static List<List<Fate>> allFates() {
    List<List<Fate>> all = List.of(List.of());
    for (int voter = 0; voter < 5; voter++) {
      all =
          all.stream()
              .flatMap(
                  known ->
                      Stream.of(Fate.values())
                          .map(fate -> Stream.concat(known.stream(), Stream.of(fate)).toList()))
              .toList();
    }
    return all;
  }
}
