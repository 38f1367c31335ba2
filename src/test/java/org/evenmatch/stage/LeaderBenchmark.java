package org.evenmatch.stage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.Beat;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.cluster.DataFolder;
import org.evenmatch.cluster.LeaderLink;
import org.evenmatch.cluster.PretendMembers;
import org.evenmatch.cluster.Threads;
import org.evenmatch.consensus.LiveCluster;
import org.evenmatch.drill.Coach;
import org.evenmatch.drill.PretendLoads;
import org.evenmatch.drill.PretendNight;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.NodeJvm;
import org.evenmatch.node.Operator;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.evenmatch.service.Jobs;

/**
 * Measures the leader's CPU under many pretend workers. Five real one-thread voters run Raft, TLS,
 * heartbeats, the warm-up, a job's real flow and the scheduler; the file store is left out.
 *
 * <p>Usage: {@code LeaderBenchmark NEW_FOLDER BASE_PORT WORKERS SLOW_SHARE gateways|direct}. The
 * slow share of the workers runs at half speed.
 */
public final class LeaderBenchmark {
  private static final int VOTERS = 5;
  private static final int WORKERS_A_GATEWAY = 100;
  private static final String HOST = "127.0.0.1";

  private LeaderBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    int port = Integer.parseInt(args[1]);
    List<String> seeds =
        IntStream.range(0, VOTERS).mapToObj(i -> HOST + ":" + (port + 2 * i)).toList();
    if (args[2].equals("voter")) {
      vote(folder, seeds, Integer.parseInt(args[3]));
    }
    Issuer.create(folder.resolve("credentials"), Issuer.DEFAULT_HOSTS);
    List<Process> voters = new ArrayList<>();
    try {
      for (int i = 0; i < VOTERS; i++) {
        List<String> command =
            new NodeJvm(1, 4L << 30).command(List.of(args[0], args[1], "voter", "" + i));
        command.replaceAll(
            word -> word.endsWith(".cli.Main") ? LeaderBenchmark.class.getName() : word);
        // As a real one-thread node does.
        command.addAll(
            command.indexOf(LeaderBenchmark.class.getName()),
            List.of("-Xms1536m", "-XX:+AlwaysPreTouch"));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(NodeJvm.environment());
        voters.add(builder.redirectOutput(folder.resolve("voter" + i + ".log").toFile()).start());
      }
      Operator operator = new Operator(folder.resolve("credentials"), seeds);
      operator.await(
          Duration.ofMinutes(1), now -> now.answers().size() == VOTERS ? "" : "starting");
      operator.create(seeds, 2, Duration.ofMinutes(1));
      int workers = Integer.parseInt(args[2]);
      List<Line> lines =
          join(folder, seeds, workers, Double.parseDouble(args[3]), args[4].equals("direct"));
      operator.await(
          Duration.ofMinutes(3),
          now ->
              now.members().stream().filter(Cluster.Peer::up).count() == workers + VOTERS
                  ? ""
                  : "joining");
      new LeaderRounds(
              new PretendLoads(workers), lines, leader -> voters.get(seeds.indexOf(leader)))
          .measure();
    } finally {
      voters.forEach(Process::destroyForcibly);
    }
    System.exit(0);
  }

  private static List<Line> join(
      Path folder, List<String> voters, int workers, double slowShare, boolean direct) {
    Credentials credentials = Credentials.load(folder.resolve("credentials"), Role.NODE);
    PretendMembers members = new PretendMembers();
    PretendNight night = new PretendNight(new PretendLoads(workers));
    Random random = new Random(1);
    List<Line> lines = new ArrayList<>();
    TlsRpc rpc = null;
    LeaderLink link = null;
    for (int i = 0; i < workers; i++) {
      if (i % WORKERS_A_GATEWAY == 0) {
        rpc = new TlsRpc(credentials, HOST, 0, HOST);
        DataFolder data = DataFolder.open(folder.resolve("gateway" + i));
        link = PretendMembers.link(rpc, data, voters, direct ? List.of() : List.of(rpc.address()));
      }
      Line line = new Line(link);
      lines.add(line);
      Member member = new Member(PretendLoads.id(i), "worker" + i, rpc.address(), "", 1, 3L << 30);
      Thread.startVirtualThread(
          () -> members.beat(beat -> line.call(Beat.OPERATION, beat), member, member.id()));
      int number = i;
      double speed = random.nextDouble() < slowShare ? 0.5 : 1;
      Thread.startVirtualThread(
          () -> {
            Threads.sleep(Duration.ofSeconds(3));
            var _ = new PretendWorker(number, member, speed, night, line);
          });
      Threads.sleep(Duration.ofMillis(direct ? 20 : 4));
    }
    return lines;
  }

  /** One worker's calls to the leader. */
  static final class Line {
    final LeaderLink link;
    final LongAdder reports = new LongAdder();
    final LongAdder tasks = new LongAdder();
    volatile boolean cut;

    Line(LeaderLink link) {
      this.link = link;
    }

    <Q, A> A call(Operation<Q, A> operation, Q request) {
      if (cut) {
        throw Failure.notNow("this worker is lost");
      }
      reports.add(operation.equals(LeaderCalls.SYNC) ? 1 : 0);
      return link.call(operation, request, LeaderCalls.PATIENCE);
    }
  }

  private static void vote(Path folder, List<String> seeds, int number) {
    Credentials credentials = Credentials.load(folder.resolve("credentials"), Role.NODE);
    Address listen = Address.parse(seeds.get(number));
    DataFolder data = DataFolder.open(folder.resolve("voter" + number));
    TlsRpc rpc = new TlsRpc(credentials, HOST, listen.port(), HOST);
    Member member = new Member(data.nodeId(), "voter" + number, seeds.get(number), "", 1, 3L << 30);
    LiveCluster cluster = new LiveCluster(rpc, data, member, listen, seeds, credentials);
    Threads.get(cluster.joined());
    RunFiles files = new TestNodes.Store(new MemoryFiles(), false);
    try (StageService stages =
        new StageService(
            cluster,
            rpc,
            files,
            data.path().resolve("scratch"),
            (run, snapshot) -> Jobs.flow(run, snapshot.get()))) {
      new Coach(member.id(), stages, data.path(), 1, false).start();
      cluster.serve();
      throw new IllegalStateException(Threads.get(cluster.expelled()));
    }
  }
}
