package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.member.DrainMember;
import org.evenmatch.metadata.member.FinishDrain;
import org.evenmatch.metadata.member.RemoveDrained;
import org.evenmatch.metadata.member.StartDrain;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that was written before a drain, and is confirmed after it. */
class DrainTest {
  @TempDir Path root;
  private StoreFixture fixture;
  private FileRef file;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 6, false);
    fixture.auditAll();
    file = fixture.save("n0", bytes(1000));
    fixture.cluster.submit(new DrainMember("n0", true));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void itGetsAllItsCopiesOnNodesThatStay() {
    assertThat(fixture.cluster.submit(new FinishDrain("n0"))).isTrue();
    fixture.adopt(fixture.store("n0").restore(List.of(file)).getFirst());
    assertThat(fixture.holders(file)).hasSize(3).doesNotContain("n0");
    assertThat(fixture.goodCopies(file)).containsAll(fixture.holders(file));
  }

  @Test
  void theLogRefusesItIfItsNodeHadNotHeardOfTheDrain() {
    fixture.cluster.submit(new FinishDrain("n0"));
    fixture.cluster.setLeader("n1");
    assertThatThrownBy(() -> fixture.adopt(file)).hasMessageContaining("is on 2 of");
  }

  @Test
  void aCancelledDrainLetsTheCopyCountAgain() {
    fixture.cluster.submit(new FinishDrain("n0"));
    fixture.cluster.submit(new DrainMember("n0", false));
    assertThat(fixture.holders(fixture.adopt(file))).contains("n0");
    assertThat(fixture.cluster.submit(new FinishDrain("n0"))).isFalse();
    assertThat(fixture.cluster.submit(new RemoveDrained("n0"))).isFalse();
  }

  @Test
  void aSecondDrainIsRefusedIfTooFewWouldStay() {
    List<String> up = List.of("n0", "n1", "n2", "n3", "n4", "n5");
    assertThat(fixture.cluster.submit(new StartDrain("n0", up))).isEqualTo(5);
    assertThat(fixture.cluster.submit(new StartDrain("n1", up))).isEqualTo(4);
    assertThat(fixture.peers()).filteredOn(Peer::draining).hasSize(1);
  }
}
