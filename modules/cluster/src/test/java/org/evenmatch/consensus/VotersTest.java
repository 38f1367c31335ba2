package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.consensus.Voters.majority;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.consensus.Voters.Voter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VotersTest {
  @Test
  void swapOfOneVoterAllowsSeparateMajoritiesAmongFiveButNotAmongFour() {
    assertThat(Voters.of(voters(0, 5)).meets(voters(1, 6))).isFalse();
    assertThat(Voters.of(voters(0, 4)).meets(voters(1, 5))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void majoritiesMeetAtEveryStepOfAChange(int size) {
    Voters voters = Voters.of(voters(0, size));

    assertSafeSteps(voters, "spare", "spare", size + 1);
    assertSafeSteps(voters, "spare", "n0", size);
    if (size > 1) {
      assertSafeSteps(voters, "n0", "n0", size);
    }
  }

  private static void assertSafeSteps(Voters first, String name, String drop, int finalSize) {
    Voter voter = Voter.fresh(name, "h:9");
    List<Voter> before = first.current();
    for (Voters step : first.stepsTo(voter, drop)) {
      List<Voter> after = step.current();
      assertThat(Voters.of(before).meets(after)).isTrue();
      assertThat(majority(after)).isGreaterThanOrEqualTo(majority(first.current()));
      assertThat(after).extracting(Voter::name).doesNotHaveDuplicates();
      before = after;
    }
    assertThat(before)
        .hasSize(finalSize)
        .containsAll(first.without(drop).current())
        .contains(voter);
  }

  private static List<Voter> voters(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> new Voter("n" + i + ".1", "h:" + i)).toList();
  }
}
