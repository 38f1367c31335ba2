package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreRig.bytes;
import static org.evenmatch.store.StoreRig.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.CountShortFiles;
import org.evenmatch.metadata.DrainMember;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The background work, left to itself. */
class HealerTest {
  @TempDir Path root;
  private StoreRig rig;
  private List<FileRef> files;

  @BeforeEach
  void start() {
    rig = new StoreRig(root, 6, true);
    files =
        IntStream.range(0, 24).mapToObj(i -> rig.adopt(rig.save("n" + i % 6, bytes(999)))).toList();
    awaitThreeCopies();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void deadNodesCopiesAreMadeAgainAndTrimmedWhenTheyReturn() {
    rig.kill("n1");
    rig.kill("n2");
    assertThat(rig.store("n0").underReplicated()).isPositive();
    rig.cluster.setLeader("n3");
    awaitThreeCopies();
    rig.start("n1");
    rig.start("n2");
    awaitThreeCopies();
    eventually("the first holders are back", () -> rig.store("n0").locate(files).equals(files));
  }

  @Test
  void aWipedNodesCopiesAreMadeAgain() {
    rig.kill("n1");
    rig.start("n1-2");
    awaitThreeCopies();
  }

  @Test
  void aDrainingNodeEndsUpNeededByNoFile() {
    assertThat(filesNeeding("n1")).isPositive();
    rig.cluster.submit(new DrainMember("n1", true));
    eventually("drained", () -> filesNeeding("n1") == 0);
    rig.kill("n1");
    assertThat(files).allMatch(file -> rig.goodCopies(file).size() == 3);
  }

  @Test
  void deletedAndDamagedCopiesAreRepairedWithoutARead() throws IOException {
    for (FileRef file : files) {
      rig.flip(file.holders().get(0), file, 500);
      Files.delete(rig.path(file.holders().get(1), file));
    }
    awaitThreeCopies();
  }

  @Test
  void filesSpreadToZonesThatHadNoLiveNodeWhenTheyWereSaved() {
    rig.zones.putAll(Map.of("n6", "east", "n7", "east", "n8", "west", "n9", "west"));
    rig.zones.keySet().forEach(rig::start);
    eventually(
        "one copy in each zone",
        () -> files.stream().allMatch(file -> zonesOf(file).equals(List.of("", "east", "west"))));
  }

  private List<String> zonesOf(FileRef file) {
    return rig.goodCopies(file).stream()
        .map(node -> rig.zones.getOrDefault(node, ""))
        .sorted()
        .toList();
  }

  private void awaitThreeCopies() {
    eventually(
        "three copies of each file",
        () ->
            rig.store("n0").underReplicated() == 0
                && files.stream().allMatch(file -> rig.goodCopies(file).size() == 3));
  }

  /** As a drain asks: the node's files that would be short of copies without it. */
  private long filesNeeding(String node) {
    Map<String, String> others =
        rig.view("n0").peers().stream()
            .filter(peer -> peer.up() && !peer.member().id().equals(node))
            .collect(Collectors.toMap(peer -> peer.member().id(), Cluster.Peer::boot));
    return rig.cluster.query(new CountShortFiles(others, node));
  }
}
