package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;
import static org.evenmatch.store.StoreFixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.file.CountShortFiles;
import org.evenmatch.metadata.member.DrainMember;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The background work, left to itself. */
class ReplicationMonitorTest {
  @TempDir Path root;
  private StoreFixture fixture;
  private List<FileRef> files;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 6, true);
    files =
        IntStream.range(0, 24)
            .mapToObj(i -> fixture.adopt(fixture.save("n" + i % 6, bytes(999))))
            .toList();
    awaitThreeCopies();
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void deadNodesCopiesAreMadeAgainAndTrimmedWhenTheyReturn() {
    fixture.kill("n1");
    fixture.kill("n2");
    assertThat(fixture.store("n0").survival().shortFiles()).isPositive();
    fixture.cluster.setLeader("n3");
    awaitThreeCopies();
    fixture.start("n1");
    fixture.start("n2");
    awaitThreeCopies();
    eventually("the first holders are back", () -> fixture.store("n0").locate(files).equals(files));
  }

  @Test
  void aWipedNodesCopiesAreMadeAgain() {
    fixture.kill("n1");
    fixture.start("n1-2");
    awaitThreeCopies();
  }

  @Test
  void aDrainingNodeEndsUpNeededByNoFile() {
    assertThat(filesNeeding("n1")).isPositive();
    fixture.cluster.submit(new DrainMember("n1", true));
    eventually("drained", () -> filesNeeding("n1") == 0);
    fixture.kill("n1");
    assertThat(files).allMatch(file -> fixture.goodCopies(file).size() == 3);
  }

  @Test
  void deletedAndDamagedCopiesAreRepairedWithoutARead() throws IOException {
    for (FileRef file : files) {
      fixture.flip(file.holders().get(0), file, 500);
      Files.delete(fixture.path(file.holders().get(1), file));
    }
    awaitThreeCopies();
  }

  @Test
  void filesSpreadToZonesThatHadNoLiveNodeWhenTheyWereSaved() {
    fixture.zones.putAll(Map.of("n6", "east", "n7", "east", "n8", "west", "n9", "west"));
    fixture.zones.keySet().forEach(fixture::start);
    eventually(
        "one copy in each zone",
        () -> files.stream().allMatch(file -> zonesOf(file).equals(List.of("", "east", "west"))));
  }

  private List<String> zonesOf(FileRef file) {
    return fixture.goodCopies(file).stream()
        .map(node -> fixture.zones.getOrDefault(node, ""))
        .sorted()
        .toList();
  }

  private void awaitThreeCopies() {
    eventually(
        "three copies of each file",
        () ->
            fixture.store("n0").survival().shortFiles() == 0
                && files.stream().allMatch(file -> fixture.goodCopies(file).size() == 3));
  }

  /** As a drain asks: the node's files that would be short of copies without it. */
  private long filesNeeding(String node) {
    Map<String, String> others =
        fixture.view("n0").peers().stream()
            .filter(peer -> peer.up() && !peer.member().id().equals(node))
            .collect(Collectors.toMap(peer -> peer.member().id(), Cluster.Peer::boot));
    return fixture.cluster.query(new CountShortFiles(others, node));
  }
}
