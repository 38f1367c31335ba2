package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.override.Decision;
import org.junit.jupiter.api.Test;

/** A record's first letter is its entity, and z is not published. The threshold is 0. */
class ReviewQueueTest {
  private final List<Decision> decisions = new ArrayList<>();

  @Test
  void nearMissesAreListedOnceForTwoEntitiesUntilAnyTwoOfTheirRecordsAreDecided() {
    String[] pairs = {"a1 b1 -1", "b2 a2 -1", "a1 a2 -2", "a1 z1 -2", "a1 c1 -3", "b1 c1 -4"};
    assertThat(open(pairs)).containsExactly("a1 b1", "a1 c1", "b1 c1");

    decide(Decision.Kind.APART, "b7", "a2");
    decide(Decision.Kind.TOGETHER, "b1", "c1");
    decide(Decision.Kind.APART, "a1", "z1");
    assertThat(open(pairs)).containsExactly("a1 c1");
  }

  @Test
  void aConfirmedMatchSettlesItsEntityUntilAWeakerOneComes() {
    assertThat(open("a3 a4 2", "a1 a2 2", "b1 b2 3", "a1 a5 4")).containsExactly("a3 a4", "b1 b2");

    decide(Decision.Kind.TOGETHER, "a2", "a1");
    assertThat(open("a3 a4 2", "a1 a2 2", "b1 b2 3", "a1 a5 4")).containsExactly("b1 b2");
    assertThat(open("a1 a6 1", "a1 a2 2", "b1 b2 3")).containsExactly("a1 a6", "b1 b2");
  }

  @Test
  void anEntityThatWillBeSplitWaitsForThat() {
    List<String> members = IntStream.range(0, 50).mapToObj(n -> "a" + n).toList();
    decisions.add(Decision.split(List.of("a9"), members, note(Decision.Kind.SPLIT)));
    assertThat(open("a1 a2 1", "b1 b2 3")).containsExactly("b1 b2");
  }

  private void decide(Decision.Kind kind, String one, String other) {
    decisions.add(Decision.of(one, other, note(kind)));
  }

  private static Decision.Note note(Decision.Kind kind) {
    return Decision.Note.of(kind, 0, null, null);
  }

  private List<String> open(String... pairs) {
    List<NearestPairs.Near> near =
        Stream.of(pairs)
            .map(pair -> pair.split(" ", -1))
            .map(part -> new NearestPairs.Near(part[0], part[1], Double.parseDouble(part[2])))
            .toList();
    return ReviewQueue.of(
            new NearestPairs(0, near, true),
            id -> Optional.of(id.substring(0, 1)).filter(entity -> !entity.equals("z")),
            ids -> decisions.stream().filter(each -> each.ids().anyMatch(ids::contains)).toList())
        .stream()
        .map(each -> each.idL() + " " + each.idR())
        .toList();
  }
}
