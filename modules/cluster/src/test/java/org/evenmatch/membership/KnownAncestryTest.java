package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Ancestry.Position;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KnownAncestryTest {
  private static final Position SEEN = new Position(1, 50);
  private static final Ancestry FIRST = Ancestry.NONE.reaching(SEEN);

  @TempDir private Path dir;

  @BeforeEach
  void followTheFirstLeader() {
    restarted().follow(FIRST);
  }

  @Test
  void childIsFollowedOnlyIfItHasAllThatWasSeen() {
    Ancestry early = FIRST.child(new Position(1, 49), 3, false);
    Ancestry child = FIRST.child(SEEN, 2, false);

    assertThatThrownBy(() -> restarted().follow(early)).hasMessageContaining("lacks");
    restarted().follow(child);
    assertThatThrownBy(() -> restarted().follow(FIRST.child(SEEN, 3, false)))
        .hasMessageContaining("lacks");
    assertThat(restarted().get()).isEqualTo(child);
  }

  @Test
  void forcedStartWinsOverAllThatTheOldVotersDo() {
    Ancestry old = FIRST.child(SEEN, 2, false);
    Ancestry forced = FIRST.child(new Position(1, 7), Ancestry.forcedAfter(1, 0), true);

    restarted().follow(old);
    restarted().follow(forced);

    assertThatThrownBy(() -> restarted().follow(old)).hasMessageContaining("lacks");
  }

  @Test
  void nodeRejoinsAfterAnyNumberOfRestarts() {
    Ancestry latest = FIRST;
    for (int generation = 2; generation < 200; generation++) {
      latest = latest.child(latest.last(), generation, false);
    }

    restarted().follow(latest);

    assertThat(restarted().get()).isEqualTo(latest);
    assertThat(latest.path()).hasSizeLessThan(100);
  }

  @Test
  void damagedFileIsNeverTakenForAnotherHistory() throws IOException {
    byte[] whole = Files.readAllBytes(dir.resolve("ancestry"));
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      Files.write(dir.resolve("ancestry"), damaged);
      assertThat(restarted().get()).isIn(FIRST, Ancestry.NONE);
    }
  }

  private KnownAncestry restarted() {
    KnownAncestry known = new KnownAncestry(dir.resolve("ancestry"));
    known.load();
    return known;
  }
}
