package org.evenmatch.local;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.HeartbeatSender;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.NodeJvm;

/** One node of a local cluster, and its detached process. */
public final class LocalNode {
  /** Enough for a node to hand its work to others that go on. */
  private static final Duration HAND_OVER = Duration.ofSeconds(25);

  private static final Duration STOP_POLITELY = Duration.ofSeconds(2);
  private static final Duration STOP_FIRMLY = Duration.ofSeconds(30);
  private static final int LOG_TAIL_BYTES = 2000;

  private final int number;
  private final Address address;
  private final Path cluster;
  private final Member.Role role;

  LocalNode(Path cluster, int number, Address address, Member.Role role) {
    this.role = role;
    this.cluster = cluster;
    this.number = number;
    this.address = address;
  }

  public String name() {
    return "node" + number;
  }

  public String address() {
    return address.toString();
  }

  public Member.Role role() {
    return role;
  }

  public Path dir() {
    return cluster.resolve(name());
  }

  int number() {
    return number;
  }

  /**
   * The process that runs on this node's folder or was started on its path, even if a folder was
   * moved or the id file is lost.
   */
  public Optional<ProcessHandle> process() {
    Optional<ProcessHandle> started = lastStarted().filter(p -> hasOptions(p, dataOption()));
    if (started.isPresent() || address.refuses()) {
      return started;
    }
    boolean locked = isLocked();
    return ProcessHandle.allProcesses()
        .filter(process -> isThisNode(process) && (locked || hasOptions(process, dataOption())))
        .findFirst();
  }

  /** Whether it runs, and the folder that it has open is not at the path that it was given. */
  boolean wasMoved() {
    return process()
        .filter(
            process -> !hasOptions(process, dataOption()) || (!address.refuses() && !isLocked()))
        .isPresent();
  }

  private Optional<ProcessHandle> lastStarted() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  private boolean isThisNode(ProcessHandle process) {
    return hasOptions(process, "--name=" + name() + " --listen=" + address);
  }

  /** A process that has died but was never reaped has no command line. */
  private static boolean hasOptions(ProcessHandle process, String options) {
    return process.info().commandLine().filter(line -> line.contains(options + " ")).isPresent();
  }

  /**
   * Whether a node has the folder open. Asked only while the port is taken, so none is starting.
   */
  private boolean isLocked() {
    return !address.refuses() && DataFolder.isInUse(dir());
  }

  /** The Raft port is bound only when needed, so a clash there would otherwise show up late. */
  void requireFreePorts() {
    for (Address port : List.of(address, address.plus(1))) {
      if (!port.refuses()) {
        throw Failure.notNow(
            "%s needs the port %s, which another program is using".formatted(name(), port));
      }
    }
  }

  Process start(NodeJvm jvm, boolean crowded, Path credentials, List<String> seeds)
      throws IOException {
    SyncedFiles.createPrivateFolder(dir());
    Files.createDirectories(cluster.resolve("run"));
    List<String> command = new ArrayList<>();
    // Its own session keeps the node out of reach of the terminal's signals.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(tool -> new File(tool).canExecute())
        .findFirst()
        .ifPresent(command::add);
    command.addAll(
        jvm.command(
            List.of(
                "node",
                dataOption(),
                "--name=" + name(),
                "--listen=" + address,
                "--role=" + role.label(),
                // Its ports change only by a restore, and its seeds with its members.
                "--moved",
                "--threads=" + jvm.threads(),
                "--crowded=" + crowded,
                "--credentials=" + credentials,
                "--seeds=" + String.join(",", seeds))));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(NodeJvm.environment());
    Process process = builder.start();
    try {
      Files.writeString(pidFile(), process.pid() + "\n");
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    return process;
  }

  /** Returns once the process is gone and its ports are closed. A paused one is killed. */
  void stop() {
    stop(STOP_POLITELY);
  }

  /** The same, with time to hand over. */
  void leave() {
    stop(HAND_OVER);
  }

  private void stop(Duration politely) {
    ProcessHandle process = process().orElse(null);
    long start = System.nanoTime();
    if (process == null) {
      // A process that is ending loses its command line before its lock.
      while (isLocked()) {
        if (Threads.passed(STOP_POLITELY, start)) {
          throw Failure.notNow(name() + " still runs on " + dir() + ", but its process is unknown");
        }
        Threads.sleep(Duration.ofMillis(20));
      }
      return;
    }
    process.destroy();
    while (isThisNode(process) || (process.isAlive() && !address.refuses())) {
      if (Threads.passed(STOP_FIRMLY, start)) {
        throw Failure.notNow(name() + " (process " + process.pid() + ") does not stop");
      }
      if (Threads.passed(politely, start)) {
        process.destroyForcibly();
      }
      Threads.sleep(Duration.ofMillis(20));
    }
  }

  Path log() {
    return dir().resolve("node.log");
  }

  boolean stoppedAsRemoved() {
    return lastLogLine().contains(HeartbeatSender.REMOVED) && process().isEmpty();
  }

  String lastLogLine() {
    try (RandomAccessFile file = new RandomAccessFile(log().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8).lines().reduce("", (_, line) -> line);
    } catch (IOException e) {
      return "its log cannot be read";
    }
  }

  private String dataOption() {
    return "--data=" + dir();
  }

  private Path pidFile() {
    return cluster.resolve("run").resolve(name() + ".pid");
  }
}
