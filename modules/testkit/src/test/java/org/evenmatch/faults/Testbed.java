package org.evenmatch.faults;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;
import tools.jackson.databind.JsonNode;

/** A cluster of node processes on this machine, set up the way an operator sets up a real one. */
final class Testbed {
  /** How many nodes there are of each role, and how many zones, if any. */
  record Layout(int storage, int compute, int zones) {}

  /**
   * The folders of a node that hold users' data and work in progress, as opposed to its metadata.
   */
  static final Set<String> CONTENT = Set.of("store", "scratch", "uploads");

  private static final Pattern HIDDEN_ERROR =
      Pattern.compile("\\(INTERNAL_ERROR\\)| was wrong, and | is due: fold-\\d+ failed");

  /** The bridge that joins confined machines. */
  static final String HUB = "hub";

  /** The storage nodes. */
  final List<Machine> machines = new ArrayList<>();

  final List<Machine> computeNodes = new ArrayList<>();

  /** Whether each machine has its own network and disk, which partitions and full disks need. */
  final boolean confined;

  private final Commands commands;
  private final History history;

  /** Unless disks are folders, this process must be in network and mount namespaces of its own. */
  Testbed(Layout layout, Disk.Kind disks, Path folder, Commands commands, History history)
      throws IOException, InterruptedException {
    confined = disks != Disk.Kind.FOLDER;
    this.commands = commands;
    this.history = history;
    if (confined) {
      // Without an address of its own, a bridge changes it as ports come and go.
      Commands.tool("ip", "link", "add", HUB, "address", "02:00:00:00:00:01", "type", "bridge");
      Commands.tool("ip", "address", "add", "10.200.0.254/24", "dev", HUB);
      Commands.tool("ip", "link", "set", HUB, "up");
    }
    int nodes = layout.storage + layout.compute;
    int port = confined ? 7400 : freePorts(2 * nodes);
    for (int i = 0; i < nodes; i++) {
      String name = "node" + (i + 1);
      Machine machine =
          confined
              ? new Machine(name, "10.200.0." + (i + 1), port, folder, disks)
              : new Machine(name, "127.0.0.1", port + 2 * i, folder, disks);
      (i < layout.storage ? machines : computeNodes).add(machine);
      machine.zone = layout.zones == 0 ? "" : "zone" + i % layout.zones;
      machine.disk.create();
      if (confined) {
        machine.confine(HUB);
      }
    }
  }

  private List<Machine> all() {
    return Stream.concat(machines.stream(), computeNodes.stream()).toList();
  }

  /**
   * Lets {@link FileEpisodes} strike the storage nodes that start from now on. Small ones spill.
   */
  void preloadFaults(Path folder, boolean small) throws IOException, InterruptedException {
    Path library = FaultyFiles.build(commands.launcher.getParent().getParent(), folder);
    for (Machine machine : machines) {
      machine.faultyFiles = new FaultyFiles(library, folder.resolve(machine.name + ".rule"));
      machine.memory = small ? "384m" : machine.memory;
    }
  }

  /** Compute nodes are seeds too, so that the clients call them. */
  void create() throws IOException, InterruptedException {
    Path credentials = commands.cluster.getParent();
    String seeds = all().stream().map(machine -> machine.address).collect(Collectors.joining(","));
    Commands.tool(commands.launcher, "credentials", "create", credentials);
    for (Machine machine : all()) {
      machine.install(
          commands.launcher,
          credentials,
          seeds,
          machines.contains(machine) ? "storage" : "compute");
      machine.start();
    }
    Commands.tool(
        commands.launcher,
        "cluster",
        "create",
        "--credentials",
        credentials,
        "--seeds",
        seeds,
        "--nodes",
        machines.size());
  }

  /**
   * Waits until all nodes serve, five vote, and no file is short of copies. Returns the leader, or
   * nothing after recording that the cluster did not heal.
   */
  Optional<Machine> awaitHealed(Http http) throws IOException, InterruptedException {
    long deadline = History.now() + Workload.TIMEOUT.toMillis();
    while (true) {
      for (Machine machine : machines) {
        if (!machine.isAlive()) {
          history.add(
              new Violation(
                  Rule.NODE_DIED,
                  machine.name
                      + " exited by itself before "
                      + Instant.ofEpochMilli(History.now())));
          machine.start();
          Thread.sleep(10_000);
        }
      }
      List<String> unready =
          machines.stream().filter(m -> !http.isReady(m.address)).map(m -> m.name).toList();
      boolean late = History.now() > deadline;
      if (unready.isEmpty() || late) {
        JsonNode status = json("cluster", "status", "--json", "--wait=20");
        List<String> leaders = names(status, "leader");
        if (unready.isEmpty()
            && names(status, "up").size() == machines.size()
            && names(status, "voter").size() == 5
            && leaders.size() == 1
            && status.path("under_replicated").asInt(-1) == 0) {
          machines.forEach(
              machine -> machine.votes = names(status, "voter").contains(machine.name));
          return machines.stream().filter(machine -> leaders.contains(machine.name)).findFirst();
        }
        if (late) {
          history.add(
              new Violation(
                  Rule.STUCK,
                  "the cluster did not heal: not ready "
                      + unready
                      + ", "
                      + json("cluster", "status", "--json")));
          return Optional.empty();
        }
      }
      Thread.sleep(500);
    }
  }

  /** Whether another machine leads, and the status shows this one down. */
  boolean countsAsDown(Machine machine) throws IOException, InterruptedException {
    JsonNode status = json("cluster", "status", "--json");
    return names(status, "leader").stream().anyMatch(leader -> !leader.equals(machine.name))
        && !names(status, "up").contains(machine.name);
  }

  /** Whether just this many nodes are up, and no file is short of copies. */
  boolean healedOn(int nodes) throws IOException, InterruptedException {
    JsonNode status = json("cluster", "status", "--json");
    return names(status, "up").size() == nodes && status.path("under_replicated").asInt(-1) == 0;
  }

  boolean allAreUp() throws IOException, InterruptedException {
    return names(json("cluster", "status", "--json"), "up").size() == machines.size();
  }

  /** Whether {@code cluster recover} succeeds. */
  boolean recover(String... options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("cluster", "recover"));
    command.addAll(List.of(options));
    return commands.run(new Op(), command, Commands.IGNORE).ok();
  }

  /** Whether {@code cluster status --wait} passes with this machine among the voters. */
  boolean passesForVoter(Machine machine) throws IOException, InterruptedException {
    return names(json("cluster", "status", "--json", "--wait=2"), "voter").contains(machine.name);
  }

  /** Waits until the cluster has found and repaired all damage to stored files. */
  void awaitScrubbed() throws IOException, InterruptedException {
    Set<String> files = new TreeSet<>();
    for (Machine machine : machines) {
      files.addAll(machine.suspects);
      machine.suspects.clear();
    }
    awaitCopies(files);
  }

  /** Counts the copies of all stored files on the disks, whatever the cluster believes. */
  void checkCopies() throws IOException, InterruptedException {
    Set<String> files = new TreeSet<>();
    for (Machine machine : machines) {
      machine.files("store"::equals).forEach(file -> files.add(file.getFileName().toString()));
    }
    awaitCopies(files);
  }

  /** Each file must come to have three equal copies and no other, or be collected. */
  private void awaitCopies(Set<String> files) throws IOException, InterruptedException {
    long deadline = History.now() + Workload.TIMEOUT.toMillis();
    while (!files.isEmpty()) {
      String example = "";
      for (String file : List.copyOf(files)) {
        Map<String, Long> copies = new TreeMap<>();
        for (Machine machine : machines) {
          machine.copy(file).ifPresent(hash -> copies.put(machine.name, hash));
        }
        if (copies.isEmpty() || (copies.size() == 3 && Set.copyOf(copies.values()).size() == 1)) {
          files.remove(file);
        } else {
          example = file + " with the hashes " + copies;
        }
      }
      if (!files.isEmpty() && History.now() > deadline) {
        history.add(
            new Violation(
                Rule.BAD_COPIES,
                files.size() + " files do not have three equal copies, such as " + example));
        return;
      }
      Thread.sleep(500);
    }
  }

  /**
   * A run that starts again in full gives the right answer, and so does a full job that replaces a
   * wrong chain. Only the logs show their bugs.
   */
  void checkLogs() throws IOException {
    for (Machine machine : all()) {
      machine.badExits.forEach(exit -> history.add(new Violation(Rule.WRONG_EXIT, exit)));
      machine
          .log()
          .lines()
          .filter(HIDDEN_ERROR.asPredicate())
          .forEach(line -> history.add(new Violation(Rule.HIDDEN_ERROR, line)));
    }
  }

  /** Drops every job and data set, and expects the nodes' disks to empty. */
  void checkCollection(Http http) throws IOException, InterruptedException {
    for (JsonNode job : json("jobs", "--json").path("jobs")) {
      String id = job.get("job").asString();
      if (Set.of("queued", "running").contains(job.get("state").asString())) {
        json("wait", id);
      }
      http.delete(new Op(), "/v1/jobs/" + id);
    }
    for (JsonNode dataset : json("datasets", "--json").path("datasets")) {
      http.drop(dataset.get("name").asString());
    }
    long deadline = History.now() + Workload.TIMEOUT.toMillis();
    for (Machine machine : machines) {
      for (List<Path> left = machine.files(CONTENT::contains);
          !left.isEmpty();
          left = machine.files(CONTENT::contains)) {
        if (History.now() > deadline) {
          history.add(
              new Violation(
                  Rule.NOT_COLLECTED,
                  left.size()
                      + " files are left after dropping everything, such as "
                      + left.getFirst()));
          break;
        }
        Thread.sleep(500);
      }
    }
  }

  /** Ends all that the run has started, also if it is interrupted. */
  void abandon() {
    try {
      for (Machine machine : machines) {
        machine.disk.thaw();
      }
    } catch (IOException | InterruptedException e) {
      History.say("a disk stays frozen: " + e);
    }
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }

  /** Kills the nodes, and keeps a copy of their data folders if asked. */
  void destroy(Path folder, boolean keep) throws IOException, InterruptedException {
    for (Machine machine : all()) {
      machine.kill();
    }
    for (Machine machine : all()) {
      if (keep && Files.exists(machine.data)) {
        Commands.tool("cp", "-a", machine.data, folder.resolve(machine.name));
      }
      machine.disk.remove();
    }
    Commands.tool("rm", "-rf", folder.resolve("disks"));
  }

  private JsonNode json(String... arguments) throws IOException, InterruptedException {
    var output = new ByteArrayOutputStream();
    Op op =
        commands.run(
            new Op(), List.of(arguments), process -> process.getInputStream().transferTo(output));
    return op.ok()
        ? History.JSON.readTree(output.toByteArray())
        : History.JSON.valueToTree(op.message);
  }

  /** Of the storage nodes that have the flag. */
  private List<String> names(JsonNode status, String flag) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path(flag).asBoolean(false))
        .map(node -> node.get("name").asString())
        .filter(name -> machines.stream().anyMatch(machine -> machine.name.equals(name)))
        .toList();
  }

  /** Finds free ports below those that the system hands to outgoing connections. */
  static int freePorts(int count) {
    return new Random()
        .ints(100, 20_000, 32_000)
        .filter(first -> IntStream.range(first, first + count).allMatch(Testbed::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
