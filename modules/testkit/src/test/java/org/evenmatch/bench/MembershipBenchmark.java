package org.evenmatch.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.HeartbeatSender;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Mark;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/**
 * Joins many heartbeat-only members to five real voters, then kills the leader. The members share
 * this process, but each has its own connection and view. Arguments: a new folder, and a count.
 */
public final class MembershipBenchmark {
  private static final Duration STEADY = Duration.ofSeconds(10);

  private MembershipBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path scratch = Files.createDirectories(Path.of(args[0]));
    int count = Integer.parseInt(args[1]);
    try (TestCluster cluster = TestCluster.start(scratch, 5);
        TlsRpc rpc =
            new TlsRpc(
                Credentials.load(cluster.dir().resolve("credentials"), Role.NODE),
                "127.0.0.1",
                0,
                "localhost")) {
      String leader = cluster.awaitLeader();
      ProcessHandle process = cluster.node(leader).process().orElseThrow();
      List<String> seeds =
          cluster.nodes("up").stream().map(name -> cluster.node(name).address()).toList();
      List<HeartbeatSender> members = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        DataFolder folder = DataFolder.open(scratch.resolve("member" + i));
        Member member = new Member("", "member" + i, rpc.address(), "", 1, 1);
        members.add(
            new HeartbeatSender(new LeaderClient(rpc, folder), folder, member, seeds, () -> false));
      }

      Duration cpu = cpu(process);
      long start = System.nanoTime();
      members.forEach(HeartbeatSender::serve);
      members.forEach(HeartbeatSender::start);
      awaitViews(members, count + 5);
      System.out.printf(
          "all see all after %s; leader CPU %s%n", Threads.since(start), cpu(process).minus(cpu));

      for (int round = 0; round < 3; round++) {
        cpu = cpu(process);
        Threads.sleep(STEADY);
        System.out.printf("leader CPU in %s of calm: %s%n", STEADY, cpu(process).minus(cpu));
      }
      System.out.println("same leader throughout: " + cluster.awaitLeader().equals(leader));

      start = System.nanoTime();
      cluster.kill(leader);
      cluster.admin().metadata().submit(Mark.of("after"));
      System.out.printf("first write after the kill: %s%n", Threads.since(start));
      awaitViews(members, count + 4);
      System.out.printf("all know of the death: %s%n", Threads.since(start));
      members.forEach(HeartbeatSender::close);
    }
  }

  private static void awaitViews(List<HeartbeatSender> members, int up) {
    for (HeartbeatSender member : members) {
      while (member.view().peers().stream().filter(Cluster.Peer::up).count() != up) {
        Threads.sleep(Duration.ofMillis(20));
      }
    }
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }
}
