package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Adoption;
import org.evenmatch.metadata.file.CountShortFiles;
import org.evenmatch.metadata.member.DrainMember;
import org.evenmatch.metadata.member.FinishDrain;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes n0 to n2 share a zone and a file. Two more zones join after that. */
class ZonesTest {
  private static final List<String> OTHERS = List.of("e1", "e2", "w1");

  @TempDir Path root;
  private StoreFixture fixture;
  private FileRef file;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 3, false);
    file = fixture.adopt(fixture.save("n0", bytes(9)));
    fixture.zones.putAll(Map.of("e1", "east", "e2", "east", "w1", "west"));
    OTHERS.forEach(fixture::start);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aSaveNeverSettlesForOneZone() {
    fixture.atReserve.addAll(OTHERS);
    assertThatThrownBy(() -> fixture.save("n0", bytes(9)))
        .hasMessageContaining("a copy outside zone")
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.DISK_FULL);

    // The writer now doubts all nodes of the other zones.
    fixture.atReserve.clear();
    assertThat(fixture.save("n0", bytes(9)).holders()).hasSize(3).containsAnyElementsOf(OTHERS);
  }

  @Test
  void norDoesItWhereTheZonesAreTooUnevenToLoseOne() {
    fixture.cluster.submit(new DrainMember("e2", true));
    fixture.atReserve.addAll(OTHERS);
    assertThatThrownBy(() -> fixture.save("n0", bytes(9)))
        .hasMessageContaining("a copy outside zone");
  }

  @Test
  @KnownIssue(value = "an export's files need two zones, as a load's do", failsAt = "the export")
  void anExportGoesOnInTheOneZoneThatIsLeft() {
    fixture.cluster.submit(new DrainMember("e2", true));
    OTHERS.forEach(fixture::kill);
    fixture.open("records-1");

    assertThat(catchThrowable(() -> fixture.store("n0").sink("records-1").save(bytes(9), 9)))
        .as("the export")
        .isNull();
  }

  @Test
  void savesGoOnInTwoZonesWhileOneIsDown() {
    List.of("e1", "e2").forEach(fixture::kill);
    assertThat(fixture.save("n0", bytes(9)).holders()).hasSize(3).contains("w1");
  }

  @Test
  void aCommitFirstCopiesAFileOutOfItsOnlyZone() {
    assertThat(fixture.store("n0").restore(List.of(file)).getFirst().holders())
        .containsAnyElementsOf(OTHERS);
  }

  @Test
  void anInheritedFileInOneZoneIsEndangered() {
    fixture.auditAll();
    FileStore store = fixture.store("n0");
    assertThat(store.endangered(List.of(file.name()), List.of(), List.of())).containsExactly(file);
    store.restore(List.of(file));
    assertThat(store.endangered(List.of(file.name()), List.of(), List.of())).isEmpty();
  }

  @Test
  void soIsOneThatComesToLieInOneZoneAfterAnEarlierCheck() {
    fixture.auditAll();
    FileStore store = fixture.store("n0");
    FileRef spread = store.restore(List.of(file)).getFirst();
    assertThat(store.endangered(List.of(file.name()), List.of(), List.of())).isEmpty();

    fixture.change(
        table ->
            DiskAudit.except(spread.holders(), file.holders())
                .forEach(node -> table.locations().removeHolder(file.name(), node)));

    assertThat(store.endangered(List.of(file.name()), List.of(), List.of())).containsExactly(file);
  }

  @Test
  void aDrainWaitsForTheOnlyCopyOutsideAZone() {
    addSpareNode();
    fixture.auditAll();
    fixture.store("e1").replicas().fetch(List.of(file), false);
    fixture.cluster.submit(new DrainMember("e1", true));
    Map<String, String> staying =
        fixture.peers().stream()
            .filter(peer -> !peer.draining())
            .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
    assertThat(fixture.cluster.query(new CountShortFiles(staying, "e1"))).isEqualTo(1);

    fixture.store("w1").replicas().fetch(List.of(file), false);
    assertThat(fixture.cluster.query(new CountShortFiles(staying, "e1"))).isZero();
  }

  @Test
  void theLogRefusesAFileWhoseOnlyCopyOutsideAZoneHasJustBeenDrained() {
    addSpareNode();
    FileRef late = new FileRef("job.late", 9, List.of("n0", "n1", "n2", "e1"));
    fixture.cluster.submit(new DrainMember("e1", true));
    fixture.cluster.submit(new FinishDrain("e1"));
    assertThatThrownBy(() -> confirm(late)).hasMessageContaining("left in one zone");
    assertThat(confirm(late.with("w1"))).containsExactly("n0", "n1", "n2", "w1");
  }

  /** With it, the cluster can still lose a zone when another node has left. */
  private void addSpareNode() {
    fixture.zones.put("w2", "west");
    fixture.start("w2");
  }

  private List<String> confirm(FileRef fresh) {
    return fixture.cluster.read(
        state -> {
          Adoption.confirm(state, "job", List.of(fresh));
          return state.files().holders(fresh.name());
        });
  }

  @Test
  void aStaleOrderDoesNotTrimAZonesOnlyCopy() {
    ReplicaManager west = fixture.store("w1").replicas();
    west.fetch(List.of(file), false);

    assertThat(west.trim(List.of(file))).isEmpty();
    assertThat(fixture.goodCopies(file)).contains("w1");
  }

  @Test
  void aReaderAsksTheFormerHoldersOfAMovedFileOnlyOnce() {
    OTHERS.forEach(node -> fixture.store(node).replicas().fetch(List.of(file), false));
    FileStore reader = fixture.start("n3");
    fixture.start("n4").replicas().fetch(List.of(file), false);
    file.holders().forEach(it -> fixture.store(it).replicas().trim(reader.locate(List.of(file))));
    assertThat(fixture.holders(file)).doesNotContainAnyElementsOf(file.holders());
    assertThat(reader.read(file)).isEqualTo(bytes(9));

    fixture.calls.clear();
    assertThat(reader.read(file)).isEqualTo(bytes(9));
    assertThat(fixture.calls).hasSize(1);
  }
}
