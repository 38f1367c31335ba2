package org.evenmatch.entity.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.entity.rows.IdView;
import org.junit.jupiter.api.Test;

class MatchChainsTest {
  @Test
  void anyTwoMembersOfATreeAreConnected() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int reach = 1 + random.nextInt(20);
      int[] parents =
          IntStream.range(0, 2 + random.nextInt(300))
              .map(i -> i == 0 ? -1 : Math.max(0, i - 1 - random.nextInt(reach)))
              .toArray();
      assertThat(
              lookUpsForAChain(
                  parents.length, (a, b) -> parents[a] == b || parents[b] == a, random))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aBlockOnTheWayIsNotLookedUpMemberByMember() {
    BiPredicate<Integer, Integer> match =
        (a, b) -> Math.abs(a - b) == 1 || (Math.min(a, b) >= 100 && Math.max(a, b) < 4900);
    assertThat(lookUpsForAChain(5000, match, new Random(1))).hasSizeLessThan(250);
  }

  /** Checks the chain from the first record to the last. */
  private static List<String> lookUpsForAChain(
      int count, BiPredicate<Integer, Integer> match, Random random) {
    List<String> ids =
        new ArrayList<>(IntStream.range(0, count).mapToObj(Integer::toString).toList());
    Collections.shuffle(ids, random);
    List<String> lookedUp = new ArrayList<>();
    try (RunSpool spool = RunSpool.inMemory()) {
      MatchChains chains =
          new MatchChains(
              spool,
              (some, visitor) -> {
                lookedUp.addAll(some);
                for (String id : some) {
                  int a = Integer.parseInt(id);
                  IntStream.range(0, count)
                      .filter(b -> a != b && match.test(a, b))
                      .forEach(b -> visitor.accept(id, Integer.toString(b), a + b));
                }
              });
      MappedMembers members =
          new MappedMembers(spool, each -> ids.stream().map(IdView::of).forEach(each));
      int at = 0;
      for (Match step : chains.any(members, "0", Integer.toString(count - 1))) {
        int next = Integer.parseInt(step.to());
        assertThat(step).isEqualTo(new Match(Integer.toString(at), step.to(), at + next));
        assertThat(match.test(at, next)).isTrue();
        at = next;
      }
      assertThat(at).isEqualTo(count - 1);
    }
    return lookedUp;
  }
}
