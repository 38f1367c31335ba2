package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.member.AdmitMember;
import org.evenmatch.metadata.run.StartCompaction;
import org.junit.jupiter.api.Test;

final class StateLimitTest {
  @Test
  void aStateThatDoesNotShrinkIsFullWhileARestartCanStillCopyIt() {
    byte[] noise = new byte[20 << 20];
    new Random(1).nextBytes(noise);
    LockedState state = new LockedState();
    state.read(new AdmitMember(new Member("a", "a", "a:1", "", 1, 128 << 20))::apply);
    state.read(new StartCompaction(1, "d", noise, 0)::apply);

    assertThatThrownBy(() -> new StateLimit(state).admit(true, 1))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.METADATA_FULL);
  }
}
