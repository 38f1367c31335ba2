package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.faults.Violation.Rule;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in a made-up history, in which one night is published twice. */
class PublicationCheckerTest {
  private final History history = new History(new History.Setup(5, 0), Writer.nullWriter());
  private final PublishedNights nights = new PublishedNights(5);
  private final Map<String, String> table = new TreeMap<>();

  @BeforeEach
  void publishTwice() {
    for (List<String> entity : nights.night(0).entities()) {
      entity.forEach(member -> table.put(member, "of " + entity.getFirst()));
    }
    add(Op.Kind.PUBLISH, "", "{\"publication\": 1}");
    add(Op.Kind.PUBLISH, "", "{\"publication\": 2}");
  }

  @Test
  void acceptsRightAnswers() {
    assertThat(broken("", 1, 2)).isEmpty();
  }

  @Test
  void findsAPublicationThatNobodyWasTold() {
    assertThat(broken("", 1, 2, 3)).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void acceptsARefusedRevertOnlyIfItNamedAnOlderPublication() {
    refuseRevert("1");
    assertThat(broken("", 1, 2)).isEmpty();
    refuseRevert("2");
    assertThat(broken("", 1, 2)).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void aRevertWithoutANumberMayBeRefusedOnlyAfterARevert() {
    refuseSecondRevert();
    add(Op.Kind.REVERT, "", "{\"publication\": 3}");
    refuseSecondRevert();
    assertThat(broken("", 1, 2, 3)).containsExactly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsARevertOfARevertThatItDidNotName() {
    add(Op.Kind.REVERT, "", "{\"publication\": 3}");
    add(Op.Kind.REVERT, "3", "{\"publication\": 4}");
    add(Op.Kind.REVERT, "", "{\"publication\": 5}");
    assertThat(broken("", 1, 2, 3, 4, 5)).containsExactly(Rule.WRONG_PUBLICATION);
  }

  private void refuseSecondRevert() {
    Op op = add(Op.Kind.REVERT, "", "");
    op.exit = 2;
    op.message = "has taken back";
  }

  private void refuseRevert(String named) {
    Op op = add(Op.Kind.REVERT, named, "");
    op.exit = 2;
    op.message = "only the latest publication";
  }

  @Test
  void findsAnIdThatChangedWithoutCause() {
    String renamed =
        table.entrySet().stream()
            .map(row -> "%s,old %2$s,%2$s\n".formatted(row.getKey(), row.getValue()))
            .collect(Collectors.joining());
    assertThat(broken(renamed, 1, 2)).containsOnly(Rule.WRONG_PUBLICATION);
  }

  @Test
  void findsALookUpFromBeforeAConfirmedPublication() {
    refuseLookUp("the latest publication of books has no entity e1-1");
    assertThat(broken("", 1, 2)).containsOnly(Rule.WRONG_CATALOGUE_READ);
  }

  @Test
  void findsALookUpThatIsRefusedForAnotherReason() {
    refuseLookUp("books has no publication");
    assertThat(broken("", 1, 2)).containsOnly(Rule.WRONG_EXIT);
  }

  private void refuseLookUp(String message) {
    Op op = add(Op.Kind.ENTITY, table.get("s:r50"), "");
    op.exit = 2;
    op.message = message;
  }

  @Test
  void findsAListThatLacksTheLatestOverride() {
    String first = "header\n" + String.join(",", nights.night(0).decisions().iterator().next());
    add(Op.Kind.OVERRIDE, "", "");
    add(Op.Kind.OVERRIDES, "", first);
    add(Op.Kind.OVERRIDE, "", "");
    add(Op.Kind.OVERRIDES, "", first);
    assertThat(broken("", 1, 2)).containsExactly(Rule.WRONG_CATALOGUE_READ);
  }

  private List<Rule> broken(String changesSinceFirst, Integer... listed) {
    add(
        Op.Kind.PUBLISHED,
        "",
        table.entrySet().stream()
            .map(row -> row.getKey() + "," + row.getValue())
            .collect(Collectors.joining("\n", "header\n", "")));
    add(Op.Kind.CHANGES, "1", "header\n" + changesSinceFirst);
    for (int number = 2; number <= listed.length; number++) {
      add(Op.Kind.CHANGES, "" + number, "header\n");
    }
    add(
        Op.Kind.PUBLICATIONS,
        "",
        History.JSON.writeValueAsString(
            List.of(listed).stream().map(number -> Map.of("publication", number)).toList()));
    return Checker.check(history).stream().map(Violation::rule).toList();
  }

  private Op add(Op.Kind kind, String about, String answer) {
    Op op = Op.of(kind, "");
    op.about = about;
    op.answer = answer;
    op.start = 10L * history.ops().size();
    op.end = op.start + 5;
    return history.add(op);
  }
}
