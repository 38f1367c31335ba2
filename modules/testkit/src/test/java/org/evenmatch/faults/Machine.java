package org.evenmatch.faults;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node's process and disk, and the things that can happen to them. */
final class Machine {
  private static final long EXIT_MILLIS = 25_000;

  final String name;
  final String host;
  final String address;
  final Disk disk;
  final Path data;

  /** The names of files that may have been damaged, and have not been seen whole since. */
  final Set<String> suspects = new HashSet<>();

  final List<String> badExits = new ArrayList<>();

  /** Whether it voted when the cluster was last seen healed. */
  boolean votes;

  String zone = "";
  String memory = "768m";

  /** The options that start the newer release, if it is to run that. */
  String newerRelease = "";

  /** Null unless the run strikes calls on files. */
  FaultyFiles faultyFiles;

  private final Path backup;
  private final Path log;
  private final List<String> command = new ArrayList<>();
  private Process process;
  private long terminatedAt;

  Machine(String name, String host, int port, Path folder, Disk.Kind kind) {
    this.name = name;
    this.host = host;
    address = host + ":" + port;
    disk = new Disk(kind, folder.resolve("disks").resolve(name));
    data = disk.root().resolve("data");
    backup = folder.resolve("disks").resolve(name + "-backup");
    log = folder.resolve(name + ".log");
  }

  /** Gives the machine a network namespace of its own, on the given bridge. */
  void confine(String bridge) throws IOException, InterruptedException {
    Commands.tool("ip", "netns", "add", name);
    Commands.tool("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", name);
    Commands.tool("ip", "link", "set", name, "master", bridge, "up");
    Commands.tool("ip", "-n", name, "address", "add", host + "/24", "dev", "eth0");
    Commands.tool("ip", "-n", name, "link", "set", "eth0", "up");
    Commands.tool("ip", "-n", name, "link", "set", "lo", "up");
    command.addAll(List.of("ip", "netns", "exec", name));
  }

  void install(Path launcher, Path credentials, String seeds, String role) {
    command.addAll(
        List.of(
            launcher.toString(),
            "node",
            "--name=" + name,
            "--data=" + data,
            "--listen=" + address,
            "--credentials=" + credentials,
            "--seeds=" + seeds,
            "--role=" + role,
            "--zone=" + zone,
            "--threads=1",
            "--memory=" + memory));
  }

  synchronized void start() throws IOException {
    if (!isAlive()) {
      var builder = new ProcessBuilder(command);
      builder.environment().merge("EVENMATCH_JAVA_OPTS", newerRelease, (a, b) -> a + " " + b);
      if (faultyFiles != null) {
        builder.environment().putAll(faultyFiles.environment());
      }
      process =
          builder
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
    }
  }

  /** Starts a node of another name on this machine. */
  synchronized void startAs(String node) throws IOException {
    command.replaceAll(word -> word.startsWith("--name=") ? "--name=" + node : word);
    start();
  }

  synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Returns whether it was running. */
  synchronized boolean kill() throws IOException, InterruptedException {
    disk.thaw();
    if (!isAlive()) {
      return false;
    }
    List<ProcessHandle> processes = processes();
    processes.forEach(ProcessHandle::destroyForcibly);
    process.waitFor();
    while (processes.stream().anyMatch(ProcessHandle::isAlive)) {
      Thread.sleep(10);
    }
    return true;
  }

  /** Sends SIGTERM, and returns whether it was running. */
  synchronized boolean terminate() {
    terminatedAt = History.now();
    return isAlive() && process.toHandle().destroy();
  }

  /** Waits for the end after {@link #terminate}, and notes one that is late or not clean. */
  synchronized void awaitExit() throws IOException, InterruptedException {
    long left = terminatedAt + EXIT_MILLIS - History.now();
    if (!process.waitFor(left, TimeUnit.MILLISECONDS) || process.exitValue() != 0) {
      badExits.add(
          name + " after SIGTERM at " + Instant.ofEpochMilli(terminatedAt) + ": " + process);
      kill();
    }
  }

  /** Returns whether the system then shows it stopped. */
  boolean pause() throws IOException, InterruptedException {
    if (!isAlive()) {
      return false;
    }
    signal("STOP");
    Thread.sleep(50);
    return Commands.tool("ps", "-o", "state=", "-p", processes().getFirst().pid()).contains("T");
  }

  void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Drops packets by nftables rules for the input and output hooks. */
  void filter(String input, String output) throws IOException, InterruptedException {
    var script = new StringBuilder("add table ip faults;");
    Map.of("input", input, "output", output)
        .forEach(
            (hook, match) -> {
              script.append(
                  "add chain ip faults %s { type filter hook %s priority 0; };"
                      .formatted(hook, hook));
              if (!match.isEmpty()) {
                script.append("add rule ip faults %s %s counter drop;".formatted(hook, match));
              }
            });
    Commands.tool("ip", "netns", "exec", name, "nft", script);
  }

  /** Returns whether any packet was dropped. */
  boolean unfilter() throws IOException, InterruptedException {
    String rules = Commands.tool("ip", "netns", "exec", name, "nft", "list ruleset");
    Commands.tool("ip", "netns", "exec", name, "nft", "delete table ip faults");
    return rules.lines().anyMatch(line -> line.matches(".*packets [1-9].*"));
  }

  void wipe() throws IOException, InterruptedException {
    Commands.tool("rm", "-rf", data);
    disk.sync();
  }

  /** Copies the disk as a crash would leave it. */
  void backUp() throws IOException, InterruptedException {
    pause();
    Commands.tool("rm", "-rf", backup);
    Commands.tool("cp", "-a", data, backup);
    resume();
  }

  boolean hasBackup() {
    return Files.exists(backup);
  }

  void rollBack() throws IOException, InterruptedException {
    wipe();
    Commands.tool("cp", "-a", backup, data);
    disk.sync();
  }

  String log() throws IOException {
    return new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
  }

  byte[] identity() throws IOException {
    return read("identity").orElse(new byte[0]);
  }

  /** The hash of its copy of a stored file. */
  Optional<Long> copy(String file) throws IOException {
    Optional<byte[]> copy = read("store/files/" + file);
    // The newer release writes another version into the header of the same content.
    copy.filter(bytes -> !newerRelease.isEmpty() && bytes.length > 7 && bytes[7] == 2)
        .ifPresent(bytes -> bytes[7] = 1);
    return copy.map(Hashing.komihash5_0()::hashBytesToLong);
  }

  private Optional<byte[]> read(String file) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(data.resolve(file)));
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    }
  }

  /** The files under some of the data folder's children, which may vanish at any time. */
  List<Path> files(Predicate<String> child) throws IOException {
    List<Path> files = new ArrayList<>();
    collect(data, files);
    return files.stream()
        .filter(file -> child.test(data.relativize(file).getName(0).toString()))
        .sorted()
        .toList();
  }

  private static void collect(Path folder, List<Path> files) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      for (Path child : children.toList()) {
        if (Files.isDirectory(child)) {
          collect(child, files);
        } else {
          files.add(child);
        }
      }
    } catch (NoSuchFileException gone) {
      // The node has just removed it.
    }
  }

  private void signal(String signal) throws IOException, InterruptedException {
    if (isAlive()) {
      String ids =
          processes().stream().map(handle -> " " + handle.pid()).collect(Collectors.joining());
      Commands.tool("sh", "-c", "kill -" + signal + ids + " || true");
    }
  }

  private synchronized List<ProcessHandle> processes() {
    return Stream.concat(process.descendants(), Stream.of(process.toHandle())).toList();
  }
}
