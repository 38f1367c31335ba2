package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.evenmatch.base.Wire;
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
  void readsWhatAClusterOfFormat5StoredAfterAMoveAndARecovery() throws IOException {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "bf68616e636573747279bf647061746883bf6a67656e65726174696f6e1b000001a2f5685da9"
                    + "65696e6465780fffbf6a67656e65726174696f6e1b000001a2f56886c765696e64657810ffbf"
                    + "6a67656e65726174696f6e1b027f47b7049b8f0065696e64657800ff66666f726365641b027f"
                    + "47b7049b8f00656d6f7665641b000001a2f56886c7ff68636865636b73756d3b1aae95f09e46"
                    + "46aeff");
    Files.write(dir.resolve("ancestry"), stored);

    Ancestry read = restarted().get();

    assertThat(read.path()).extracting(Position::index).containsExactly(15L, 16L, 0L);
    assertThat(read.forced()).isEqualTo(read.last().generation());
    // Snapshots have the same fields.
    Object fields = Wire.decode(stored, Map.class).get("ancestry");
    assertThat(Wire.decode(Wire.encode(fields), Ancestry.class)).isEqualTo(read);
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

  @Test
  void aChangeThatWasSeenOutlastsARestartButNotItsGeneration() {
    KnownAncestry running = restarted();
    Position later = new Position(1, 60);
    running.reach(later);
    running.reach(new Position(1, 55));
    running.reach(new Position(2, 70));
    running.saveSeen();

    assertThatThrownBy(() -> restarted().follow(FIRST.child(new Position(1, 59), 2, false)))
        .hasMessageContaining("lacks");
    restarted().follow(FIRST.child(later, 2, false));
    assertThat(restarted().get().last()).isEqualTo(new Position(2, 0));
  }

  @Test
  void aFailedWriteIsMadeUpFor() throws IOException {
    KnownAncestry running = restarted();
    Ancestry child = FIRST.child(SEEN, 2, false);
    Path obstacle = Files.createDirectories(dir.resolve("partial-ancestry/in-the-way"));
    running.follow(child);
    Files.delete(obstacle);

    running.saveSeen();

    assertThat(restarted().get()).isEqualTo(child);
  }

  private KnownAncestry restarted() {
    KnownAncestry known = new KnownAncestry(dir.resolve("ancestry"));
    known.load();
    return known;
  }
}
