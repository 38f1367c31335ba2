package org.evenmatch.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;

/** The command behind {@code bin/fault-test}. */
@Command(
    name = "fault-test",
    mixinStandardHelpOptions = true,
    description = {
      "Runs clients against a cluster under faults, and checks all that they saw.",
      "Prints a summary as JSON. Exits 0 if every promise held, and 1 if not."
    })
public final class FaultHarness implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      description = "A new folder for the history and the logs.")
  private Path folder;

  @Option(names = "--seed", description = "Decides the data and the faults. Default: 1.")
  private long seed = 1;

  @Option(names = "--seconds", description = "How long clients and faults go on. Default: 300.")
  private int seconds = 300;

  @Option(
      names = "--episodes",
      description = "Go on until there were this many episodes of faults.")
  private int episodes;

  @Option(
      names = "--require",
      split = ",",
      description =
          "Add episodes until each of these faults has had its effect, or fail. Also takes"
              + " restart_all, too_few, storm and zone.")
  private List<String> required = List.of();

  @Option(names = "--nodes", description = "Default: 5.")
  private int nodes = 5;

  @Option(names = "--zones", description = "Three or more. Every third episode then takes a zone.")
  private int zones;

  @Option(names = "--compute", description = "Further compute nodes, which keep being replaced.")
  private int compute;

  @Option(names = "--runners", description = "Clients that run jobs. Default: 3.")
  private int runners = 3;

  @Option(names = "--records", description = "The most records in a first batch. Default: 30000.")
  private int records = 30_000;

  @Option(
      names = "--faults",
      split = ",",
      description =
          "Only these of: ${COMPLETION-CANDIDATES}. Default: all but the first three and the"
              + " last two. Those of disks need loop devices.")
  private List<FaultKind> kinds =
      Stream.of(FaultKind.values()).filter(FaultKind::isDefault).toList();

  @Option(
      names = "--recoveries",
      description = "Instead, each episode loses three of five nodes and runs `cluster recover`.")
  private boolean recoveries;

  @Option(
      names = "--files",
      split = ",",
      description =
          "Instead, reads and writes fail, stick and flip a bit in each of these kinds of file in"
              + " turn: ${COMPLETION-CANDIDATES}. Needs Linux and cc.")
  private List<FileEpisodes.Target> files = List.of();

  @Option(
      names = "--half-cut-seconds",
      description = "How soon a new job must commit behind a bad link or disk. Default: 120.")
  private int halfCutSeconds = 120;

  @Option(
      names = "--power-cuts",
      description = "A killed node also loses what it has not synced. Needs loop devices.")
  private boolean powerCuts;

  @Option(names = "--collect", description = "At the end, drop everything and expect empty disks.")
  private boolean collect;

  @Option(names = "--backups", description = "Also make backups, and restore one at the end.")
  private boolean backups;

  @Option(names = "--follow", description = "Also keep changing a data set that is followed.")
  private boolean follow;

  @Option(
      names = "--follow-large",
      description = "Also follow a data set that is large enough for folds and new bases.")
  private boolean followLarge;

  @Option(
      names = "--feeds",
      description = "Also sync and follow feeds of MARC, and harvest the catalogue from `serve`.")
  private boolean feeds;

  @Option(
      names = "--short-orders",
      description = "Also keep placing orders that take over ids and halt, or are dropped at once.")
  private boolean shortOrders;

  @Option(
      names = "--upgrade",
      description =
          "Roll to a newer release between the first six episodes. Needs `mvn package` first.")
  private boolean upgrade;

  @Option(
      names = "--cluster",
      description = "Run only the clients, against this connection file's cluster.")
  private Path cluster;

  @Option(
      names = "--after-confirm",
      description = "A shell command to run after each confirmed batch.")
  private String afterConfirm = "";

  @Option(names = "--after-commit", description = "A shell command to run after each commit.")
  private String afterCommit = "";

  @Option(
      names = "--recheck",
      description = "Only check the history that the folder already holds.")
  private boolean recheck;

  @Option(
      names = "--fault-times",
      description = "Faults caused from outside, as lines of 'START END KIND' in Unix seconds.")
  private Path faultTimes;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultHarness())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (recoveries && nodes != 5) {
      throw new IllegalArgumentException("--recoveries needs five nodes");
    }
    if ((follow || followLarge || feeds || shortOrders) && recoveries) {
      throw new IllegalArgumentException("--follow excludes --recoveries, which end an order");
    }
    if (backups && (recoveries || cluster != null)) {
      throw new IllegalArgumentException("--backups excludes --recoveries and --cluster");
    }
    if (upgrade && (backups || recoveries || compute > 0 || cluster != null)) {
      throw new IllegalArgumentException(
          "--upgrade excludes --backups, --recoveries, --compute and --cluster");
    }
    required.forEach(Nemesis::requireKnown);
    folder = Files.createDirectories(folder).toAbsolutePath();
    Path file = folder.resolve("history.jsonl");
    if (recheck) {
      return judge(History.read(file));
    }
    History history = History.create(new History.Setup(seed, records), file);
    Path scratch = Files.createDirectories(folder.resolve("scratch"));
    Path connection =
        cluster != null ? cluster.toAbsolutePath() : folder.resolve("credentials/cluster.yaml");
    var commands =
        new Commands(Path.of(System.getProperty("faults.launcher")), connection, scratch);
    if (cluster != null) {
      drive(commands, history, scratch, Optional.empty());
      return judge(history);
    }
    var testbed =
        new Testbed(new Testbed.Layout(nodes, compute, zones), disks(), folder, commands, history);
    Runtime.getRuntime().addShutdownHook(new Thread(testbed::abandon));
    int exit = 1;
    try {
      if (!files.isEmpty()) {
        testbed.preloadFaults(scratch, files.contains(FileEpisodes.Target.SCRATCH));
      }
      testbed.create();
      drive(commands, history, scratch, Optional.of(testbed));
      testbed.checkCopies();
      testbed.checkLogs();
      List<Violation> violations = Checker.check(history);
      if (collect && violations.isEmpty()) {
        testbed.checkCollection(new Http(connection));
        violations = history.violations;
      }
      exit = summarize(history, violations);
      return exit;
    } finally {
      testbed.destroy(folder, exit != 0);
    }
  }

  private Disk.Kind disks() {
    boolean loopDevices = powerCuts || kinds.stream().anyMatch(FaultKind::needsLoopDevices);
    if (Boolean.getBoolean("faults.confined")) {
      return loopDevices ? Disk.Kind.EXT4 : Disk.Kind.TMPFS;
    }
    if (loopDevices) {
      throw new IllegalStateException(
          "power cuts and failing disks need Linux, root, iproute2 and nftables");
    }
    return Disk.Kind.FOLDER;
  }

  private void drive(Commands commands, History history, Path scratch, Optional<Testbed> testbed)
      throws Exception {
    var http = new Http(commands.cluster);
    var reads = new Reads(commands, http, history, scratch);
    var writes =
        new Writes(commands, http, history, scratch, new Writes.Hooks(afterConfirm, afterCommit));
    String prefix = testbed.isPresent() ? "faults" : "faults-" + History.now();
    var workload = new Workload(history, reads, writes, http.addresses, prefix);
    workload.start(runners);
    var refused = new RefusedJobs(http, history, prefix);
    var publishing = new PublicationClients(http, writes, history, prefix);
    FollowClients following = follow ? new FollowClients(http, writes, history, prefix) : null;
    LargeOrderClients large =
        followLarge ? new LargeOrderClients(http, writes, history, prefix) : null;
    Optional<FeedClients> feeding =
        feeds
            ? Optional.of(new FeedClients(http, writes, history, commands, scratch, prefix))
            : Optional.empty();
    ShortOrderClients ordering =
        shortOrders
            ? new ShortOrderClients(http, writes, history, commands, scratch, prefix)
            : null;
    BackupClient backingUp = backups ? new BackupClient(commands, history, scratch) : null;
    History.say("the clients are running");
    if (testbed.isEmpty()) {
      Thread.sleep(Duration.ofSeconds(seconds));
    } else {
      List<FaultKind> possible =
          kinds.stream()
              .filter(kind -> testbed.get().confined || !kind.needsConfinement())
              .toList();
      Optional<Upgrade> rolling =
          upgrade
              ? Optional.of(
                  new Upgrade(testbed.get(), commands, http, history, scratch.resolve("newer")))
              : Optional.empty();
      var spot = new SpotMachines(testbed.get().computeNodes, history);
      Duration limit = Duration.ofSeconds(halfCutSeconds);
      var spilling = new SpillingClient(commands, http, history, scratch);
      var fileEpisodes = new FileEpisodes(testbed.get(), workload, spilling, history, files, limit);
      new Nemesis(testbed.get(), workload, reads, http, history, possible, limit)
          .run(
              History.now() + 1000L * seconds,
              Math.max(episodes, upgrade ? 6 : fileEpisodes.episodes()),
              recoveries,
              fileEpisodes,
              required,
              rolling);
      fileEpisodes.finish();
      spot.finish();
    }
    History.say("the faults must stop now; reading everything again");
    if (backingUp != null) {
      backingUp.stop();
    }
    if (following != null) {
      following.finish();
    }
    if (large != null) {
      large.finish();
    }
    if (feeding.isPresent()) {
      feeding.get().finish();
    }
    if (ordering != null) {
      ordering.stop();
    }
    refused.finish();
    publishing.finish();
    workload.finish();
    if (backingUp != null) {
      backingUp.checkRestore(http, feeding);
    }
    History.say("checking the history");
  }

  private int judge(History history) throws IOException {
    for (String line : faultTimes == null ? List.<String>of() : Files.readAllLines(faultTimes)) {
      String[] words = line.strip().split("\\s+", 3);
      history.faults.add(
          new Fault(words[2], "", "unknown", millis(words[0]), millis(words[1]), true));
    }
    return summarize(history, Checker.check(history));
  }

  private static long millis(String seconds) {
    return Math.round(Double.parseDouble(seconds) * 1000);
  }

  private int summarize(History history, List<Violation> violations) throws IOException {
    Summary summary = Summary.of(history, violations);
    String json =
        History.JSON
            .rebuild()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(summary);
    Files.writeString(folder.resolve("summary.json"), json);
    Files.write(
        folder.resolve("violations.txt"), violations.stream().map(Violation::toString).toList());
    System.out.println(json);
    return violations.isEmpty() && summary.committedJobs() > 0 ? 0 : 1;
  }
}
