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
    restarted().follow(FIRST, false);
  }

  @Test
  void childIsFollowedOnlyIfItHasAllThatWasSeen() {
    Ancestry early = FIRST.child(new Position(1, 49), 3, false, false);
    Ancestry child = FIRST.child(SEEN, 2, false, false);

    assertThatThrownBy(() -> restarted().follow(early, true)).hasMessageContaining("lacks");
    restarted().follow(child, false);
    assertThatThrownBy(() -> restarted().follow(FIRST.child(SEEN, 3, false, false), true))
        .hasMessageContaining("lacks");
    assertThat(restarted().get()).isEqualTo(child);
  }

  @Test
  void forcedStartWinsOverAllThatTheOldVotersDo() {
    Ancestry old = FIRST.child(SEEN, 2, false, false);
    Ancestry forced = FIRST.child(new Position(1, 7), Ancestry.forcedAfter(1, 0), true, false);

    restarted().follow(old, false);
    restarted().follow(forced, false);

    assertThatThrownBy(() -> restarted().follow(old, true)).hasMessageContaining("lacks");
  }

  @Test
  void moveIsFollowedOnlyThroughSeedsAndNeverBack() {
    Ancestry moved = FIRST.child(SEEN, 2, false, true);
    Ancestry original = FIRST.child(SEEN, Ancestry.forcedAfter(1, 0), true, false);

    assertThatThrownBy(() -> restarted().follow(moved, false)).hasMessageContaining("copy");
    restarted().follow(moved, true);
    assertThatThrownBy(() -> restarted().follow(original, true)).hasMessageContaining("copy");
  }

  @Test
  void nodeRejoinsAfterAnyNumberOfRestarts() {
    Ancestry latest = FIRST;
    for (int generation = 2; generation < 200; generation++) {
      latest = latest.child(latest.last(), generation, false, false);
    }

    restarted().follow(latest, false);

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
