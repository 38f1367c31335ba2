package org.evenmatch.dataset.override;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RenamedDecisionsTest {
  /** A walk through the group for each decision would take hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void allPairsOfALargeGroupTakeNewIds() {
    List<Decision> all = new ArrayList<>();
    for (int one = 0; one < 500; one++) {
      for (int other = 0; other < one; other++) {
        all.add(decision(Decision.Kind.TOGETHER, "a" + one, "a" + other));
      }
    }

    RenamedDecisions renamed =
        RenamedDecisions.of(
            all,
            at -> all.get(at).ids().collect(Collectors.toMap(id -> id, id -> List.of("n" + id))));

    assertThat(renamed.copies()).hasSameSizeAs(all);
    assertThat(renamed.repeated()).isEmpty();
  }

  @Test
  void aChainThatJoinsPartedRecordsUnderTheNewIdsIsRefused() {
    List<Decision> all =
        List.of(
            decision(Decision.Kind.APART, "a", "new"),
            decision(Decision.Kind.TOGETHER, "a", "b"),
            decision(Decision.Kind.TOGETHER, "b", "old"));

    assertThatThrownBy(
            () ->
                RenamedDecisions.of(all, at -> at == 2 ? Map.of("old", List.of("new")) : Map.of()))
        .hasMessageContainingAll("--apart a new", "contradicts", "--together b new");
  }

  @Test
  void aCopyStandsForADecisionAndForAllThatRepeatItAlready() {
    List<Decision> all =
        Stream.of("new", "new", "old").map(id -> decision(Decision.Kind.APART, "a", id)).toList();

    RenamedDecisions renamed =
        RenamedDecisions.of(all, at -> at == 2 ? Map.of("old", List.of("new")) : Map.of());

    assertThat(renamed.repeated()).isEqualTo(Map.of(0, 2, 1, 2));
  }

  private static Decision decision(Decision.Kind kind, String one, String other) {
    return Decision.of(one, other, Decision.Note.of(kind, 0, null, null));
  }
}
