package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Mark;
import org.evenmatch.node.Decommission;
import org.evenmatch.rpc.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The life of a cluster, through the commands that an operator uses. */
final class MembershipIT {
  @TempDir private Path scratch;

  @Test
  void badWishesChangeNothing() {
    try (TestCluster cluster = new TestCluster(scratch)) {
      TestCluster.Result few = cluster.cluster("start", "--nodes", "3");
      assertThat(few.exit()).isEqualTo(2);
      assertThat(few.err()).contains("--tolerate 1");
      assertThat(cluster.cluster("start", "--memory", "lots").exit()).isEqualTo(2);
      assertThat(cluster.cluster("status").exit()).isEqualTo(2);
      assertThat(cluster.dir()).doesNotExist();
    }
  }

  @Test
  void oneNodeKeepsItsDataAndNeverStartsAfreshByItself() {
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      JsonNode node = cluster.status().get("nodes").get(0);
      assertThat(node.propertyNames())
          .contains("name", "address", "pid", "dir", "up", "voter", "leader");
      assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
      assertThat(cluster.status().get("under_replicated").asInt()).isZero();
      cluster.admin().metadata().submit(Mark.of("kept"));

      cluster.cluster("stop").ok();
      assertThat(cluster.nodes("up")).isEmpty();
      cluster.cluster("start").ok();
      assertThat(cluster.admin().metadata().query(new Mark.Find("kept"))).isTrue();

      cluster.wipe("node1");
      TestCluster.Result start = cluster.cluster("start");
      assertThat(start.exit()).isEqualTo(3);
      assertThat(start.err()).contains("never form a cluster");
    }
  }

  @Test
  void clusterGrowsReplacesVotersShrinksAndRestarts() {
    try (TestCluster cluster = TestCluster.start(scratch, 3)) {
      cluster.admin().metadata().submit(Mark.of("kept"));
      assertThat(cluster.cluster("remove", "node1").err()).contains("add a node first");
      cluster.cluster("start", "--nodes", "5").ok();
      assertThat(cluster.node("node4").dir().resolve("raft")).doesNotExist();

      String leader = cluster.awaitLeader();
      cluster.cluster("remove", leader).ok();
      assertThat(cluster.nodes("voter")).hasSize(3).doesNotContain(leader);

      String victim = cluster.nodes("voter").getFirst();
      cluster.kill(victim);
      cluster.admin().await(Duration.ofMinutes(1), report -> report.shortfall(3));
      assertThat(cluster.nodes("voter")).hasSize(3).doesNotContain(leader, victim);

      cluster.cluster("restart").ok();
      assertThat(cluster.nodes("up")).hasSize(4).contains(victim);
      assertThat(cluster.admin().metadata().query(new Mark.Find("kept"))).isTrue();
    }
  }

  @Test
  void startForgetsANodeThatWasRemovedFromElsewhere() {
    try (TestCluster cluster = TestCluster.start(scratch, 2)) {
      new Decommission(cluster.admin(), "node2", _ -> {}).remove(Duration.ofMinutes(1));
      cluster.cluster("stop").ok();

      cluster.cluster("start", "--nodes=2").ok();

      assertThat(cluster.nodes("up")).containsExactly("node1", "node3");
    }
  }

  @Test
  void startForgetsTwoRemovedNodesThatStopInTurn() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 3, 0, Map.of())) {
      for (String name : List.of("node2", "node3")) {
        new Decommission(cluster.admin(), name, _ -> {}).remove(Duration.ofMinutes(1));
        cluster.node(name).stop();
      }
      cluster.startOnly(List.of("node3"));
      cluster.pause("node3");

      CompletableFuture<TestCluster.Result> start =
          CompletableFuture.supplyAsync(() -> cluster.cluster("start"), Thread::startVirtualThread);
      while (!start.isDone() && LocalCluster.open(cluster.dir()).nodes().size() == 3) {
        Threads.sleep(Duration.ofMillis(20));
      }
      cluster.resume("node3");

      start.join().ok();
      assertThat(cluster.nodes("up")).containsExactly("node1");
    }
  }

  @Test
  void removalEndsOnceItsDrainIsCancelled() {
    try (TestCluster cluster = TestCluster.start(scratch, 2)) {
      String leader = cluster.awaitLeader();
      Decommission other = new Decommission(cluster.admin(), leader, _ -> {});
      Decommission removal = new Decommission(cluster.admin(), leader, _ -> other.cancel());

      assertThatThrownBy(() -> removal.remove(Duration.ofSeconds(30)))
          .hasMessageContaining("was cancelled");
    }
  }

  @Test
  void statusTurnsToLearnedNodesOnceTheListedOnesAreGone() throws IOException {
    try (TestCluster cluster = TestCluster.start(scratch, 2)) {
      ConnectionFile all = ConnectionFile.read(cluster.dir().resolve("cluster.yaml"));
      String worker = cluster.awaitLeader().equals("node1") ? "node2" : "node1";
      Path only = scratch.resolve("worker.yaml");
      List<String> listed = List.of(cluster.node(worker).address());
      new ConnectionFile(all.cluster(), listed, all.authority(), all.certificate(), all.key())
          .write(only);
      cluster.run("datasets", "--cluster", only.toString()).ok();
      cluster.kill(worker);

      TestCluster.Result status =
          cluster.run("cluster", "status", "--json", "--cluster", only.toString());
      assertThat(TestCluster.names(status.json(), "leader")).hasSize(1);
      String library =
          cluster
              .run(
                  "credentials",
                  "add",
                  "--source=lib",
                  "--dataset=books",
                  "--cluster",
                  only.toString())
              .ok()
              .strip();
      assertThat(ConnectionFile.read(scratch.resolve(library)).addresses())
          .containsAll(all.addresses());
    }
  }

  @Test
  void lastHolderIsRemovedOnlyOnceItsDataIsDropped() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, 2)) {
      String holder = cluster.awaitLeader().equals("node1") ? "node2" : "node1";
      ConnectionFile all = ConnectionFile.read(cluster.dir().resolve("cluster.yaml"));
      Path only = cluster.dir().resolve("holder.yaml");
      new ConnectionFile(
              all.cluster(),
              List.of(cluster.node(holder).address()),
              all.authority(),
              all.certificate(),
              all.key())
          .write(only);
      Files.writeString(scratch.resolve("a.csv"), "id,v\n1,x\n");
      // A dump has two files, which are spread over both nodes. A small load has only one.
      cluster
          .run("load", "books", "a.csv", "--source=a", "--replace", "--cluster", only.toString())
          .ok();
      assertThat(cluster.node(holder).dir().resolve("store/files")).isNotEmptyDirectory();
      cluster.kill(holder);

      TestCluster.Result refused = cluster.cluster("remove", holder);
      assertThat(refused.exit()).isEqualTo(3);
      assertThat(refused.err()).contains("data set books");

      cluster.run("drop", "dataset", "books").ok();
      cluster.cluster("remove", holder).ok();
    }
  }

  @Test
  void realClusterIsCreatedOnceAndRefusesStrangers() throws Exception {
    TestCluster commands = new TestCluster(scratch);
    int port = FreePorts.find(6);
    String seed = "127.0.0.1:" + port;
    commands.run("credentials", "create", "keys").ok();
    Files.writeString(
        scratch.resolve("node.yaml"),
        "data: first\ncredentials: keys\nseeds: [\"%s\"]\nlisten: %s\nthreads: 1\nmemory: 400m\n"
            .formatted(seed, seed));
    Process node =
        commands
            .command("node", "--config", "node.yaml")
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("first.log").toFile())
            .start();
    try {
      String[] create = {
        "cluster", "create", "--credentials=keys", "--seeds=" + seed, "--tolerate=0"
      };
      commands.run(create).ok();
      assertThat(node.info().commandLine().orElseThrow()).contains("-Xmx143m");
      assertThat(commands.run(create).err()).contains("created once");
      assertThat(commands.run("cluster", "status", "--cluster=keys/cluster.yaml").ok())
          .contains("leader");

      String listen = "--listen=127.0.0.1:" + (port + 2);
      assertThat(commands.run("node", "--config=node.yaml", listen).err())
          .contains("another node is using");

      Path identity = Files.createDirectory(scratch.resolve("second")).resolve("identity");
      Files.writeString(identity, "format=1\nscoring=1\ncluster=abc\nnode=def\n");
      TestCluster.Result stranger =
          commands.run("node", "--config=node.yaml", listen, "--data=second", "--moved");
      assertThat(stranger.exit()).isEqualTo(2);
      assertThat(stranger.err()).contains("belongs to cluster");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
