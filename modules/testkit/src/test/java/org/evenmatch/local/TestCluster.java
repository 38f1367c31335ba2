package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.node.AdminClient;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.runtime.HiddenErrors;
import org.evenmatch.security.Credentials;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real local cluster on free ports, driven through the command line as a user would. */
public final class TestCluster implements AutoCloseable {
  /** How a command ended. */
  public record Result(int exit, String out, String err) {
    /** The standard output of a command that must have succeeded. */
    public String ok() {
      assertThat(exit).as("exit code; standard error: %s", err).isZero();
      return out;
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(ok());
    }
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path scratch;
  private final Path dir;
  private final Map<String, String> environment = new HashMap<>();
  private boolean crowded;
  private List<String> javaOptions = List.of();

  /** Prepares to keep a cluster, and the commands' output, under {@code scratch}. */
  public TestCluster(Path scratch) {
    this.scratch = scratch;
    this.dir = scratch.resolve("cluster");
  }

  /** Starts small nodes. They tolerate as many losses as their number allows, up to two. */
  public static TestCluster start(Path scratch, int nodes) {
    return start(scratch, nodes, Map.of());
  }

  /** The same, with these variables in the environment of every node and command. */
  public static TestCluster start(Path scratch, int nodes, Map<String, String> environment) {
    return start(scratch, nodes, Math.min(2, (nodes - 1) / 2), environment);
  }

  static TestCluster start(Path scratch, int nodes, int tolerate, Map<String, String> environment) {
    TestCluster cluster = new TestCluster(scratch);
    cluster.environment.putAll(environment);
    cluster.shareCores();
    try {
      cluster
          .cluster(
              "start",
              "--nodes=" + nodes,
              "--tolerate=" + tolerate,
              "--base-port=" + FreePorts.find(2 * nodes + 4),
              "--threads=1",
              "--memory=512m")
          .ok();
      return cluster;
    } catch (AssertionError | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /**
   * Leaves the processors to other tests. Commands that start nodes are told of two cores, so that
   * the nodes skip the long warm-up of an idle machine, and all start from the {@link
   * ClassArchive}. Tests of a node's memory do without this.
   */
  void shareCores() {
    shareCores(ClassArchive.options().orElse(List.of()));
  }

  void shareCores(List<String> options) {
    crowded = true;
    javaOptions = options;
    if (!options.isEmpty()) {
      environment.put("CLASSPATH", ClassArchive.CLASS_PATH);
      environment.merge(
          "EVENMATCH_JAVA_OPTS", String.join(" ", options), (own, more) -> own + " " + more);
    }
  }

  public Path dir() {
    return dir;
  }

  /** Runs {@code evenmatch} in a process of its own, with this cluster in its environment. */
  public Result run(String... arguments) {
    return run(Map.of(), arguments);
  }

  /** The same, with further variables. None of the user's own settings for S3 applies. */
  public Result run(Map<String, String> variables, String... arguments) {
    try {
      Path out = Files.createTempFile(scratch, "out", ".txt");
      Path err = Files.createTempFile(scratch, "err", ".txt");
      ProcessBuilder command = command(arguments);
      command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
      command.environment().putAll(variables);
      Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        process.destroyForcibly();
        throw new AssertionError(List.of(arguments) + " hangs: " + Files.readString(err));
      }
      String said = Files.readString(err);
      HiddenErrors.search(said);
      return new Result(process.exitValue(), Files.readString(out), said);
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** The same command, for a test to start and stop by itself. */
  public ProcessBuilder command(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    if (arguments.length == 0 || arguments[0].matches("dedupe|suggest|train")) {
      command.add("--add-exports=java.base/jdk.internal.module=ALL-UNNAMED");
    }
    if (crowded && arguments.length > 0 && arguments[0].equals("cluster")) {
      command.add("-XX:ActiveProcessorCount=2");
    }
    command.addAll(javaOptions);
    command.add("-XX:+UseSerialGC");
    command.add("-XX:TieredStopAtLevel=1");
    command.add("org.evenmatch.cli.Main");
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(scratch.toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("EVENMATCH_CLUSTER", dir.resolve("cluster.yaml").toString());
    builder.environment().putAll(environment);
    return builder;
  }

  /** Runs {@code evenmatch cluster VERB --dir D ...}. */
  public Result cluster(String verb, String... options) {
    return run(
        Stream.concat(Stream.of("cluster", verb, "--dir", dir.toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  public JsonNode status() {
    return cluster("status", "--json").json();
  }

  /** The names of the nodes whose status has this flag set: "up", "voter" or "leader". */
  public List<String> nodes(String flag) {
    return names(status(), flag);
  }

  static List<String> names(JsonNode status, String flag) {
    return status
        .get("nodes")
        .valueStream()
        .filter(node -> node.get(flag).asBoolean())
        .map(node -> node.get("name").asString())
        .toList();
  }

  /** Waits for a status that passes the test. */
  public JsonNode await(String what, Predicate<JsonNode> test) {
    long start = System.nanoTime();
    while (true) {
      JsonNode status = status();
      if (test.test(status)) {
        return status;
      }
      assertThat(Threads.since(start)).as("waiting for %s: %s", what, status).isLessThan(TIMEOUT);
    }
  }

  /** Kills the nodes at once, as in a crash. */
  public void kill(String... names) {
    List<ProcessHandle> processes = Stream.of(names).map(this::process).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    while (Stream.of(names).anyMatch(name -> node(name).process().isPresent())) {
      Threads.sleep(Duration.ofMillis(10));
    }
  }

  /** Kills the nodes and deletes their folders. */
  public void wipe(String... names) {
    kill(Stream.of(names).filter(name -> node(name).process().isPresent()).toArray(String[]::new));
    Stream.of(names).map(this::node).forEach(TestCluster::searchLog);
    Stream.of(names).forEach(name -> system("rm", "-rf", dir.resolve(name).toString()));
  }

  public void pause(String name) {
    system("sh", "-c", "kill -STOP " + process(name).pid());
  }

  public void resume(String name) {
    system("sh", "-c", "kill -CONT " + process(name).pid());
  }

  /** Makes every write of a node to a file fail, as on a full disk, or lets them work again. */
  public void failWrites(String name, boolean fail) {
    system("prlimit", "--pid=" + process(name).pid(), "--fsize=" + (fail ? "0:" : "unlimited:"));
  }

  /** Copies a node's folder. Running the answer kills the node and puts that copy back. */
  public Runnable backUp(String name) {
    String copy = scratch.resolve("backup-" + UUID.randomUUID()).toString();
    boolean running = node(name).process().isPresent();
    if (running) {
      pause(name);
    }
    system("cp", "-a", dir.resolve(name).toString(), copy);
    if (running) {
      resume(name);
    }
    return () -> {
      wipe(name);
      system("cp", "-a", copy, dir.resolve(name).toString());
    };
  }

  /** Starts these nodes and no others, without waiting for them. */
  public void startOnly(List<String> names) {
    try {
      open().launch(names.stream().map(this::node).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A client of the API, from a connection file in the cluster's folder. */
  public Client connect(String name) {
    ConnectionFile file = ConnectionFile.read(dir.resolve(name));
    return new Client(
        Credentials.load(file.authority(), file.certificate(), file.key()).clientContext(),
        file.addresses(),
        null,
        Duration.ofSeconds(30));
  }

  /** The operator's calls, made from this process. */
  public AdminClient admin() {
    return open().admin();
  }

  /** The replicated state as one node serves it, whether or not it leads. */
  public Metadata metadataAt(String name) {
    return admin().metadataAt(node(name).address());
  }

  /** The leader's name, once there is one. */
  public String awaitLeader() {
    return admin().awaitLeader().leader().orElseThrow().self().member().name();
  }

  public LocalNode node(String name) {
    return open().nodes().stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  private ProcessHandle process(String name) {
    // A node that has just been launched has no command line while it turns into Java.
    return Retry.call(
        Duration.ofSeconds(5),
        () -> node(name).process().orElseThrow(() -> Failure.notNow(name + " does not run")));
  }

  private LocalCluster open() {
    try {
      return LocalCluster.open(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void system(String... command) {
    try {
      assertThat(new ProcessBuilder(command).start().waitFor()).as("%s", List.of(command)).isZero();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    if (LocalCluster.exists(dir)) {
      List<LocalNode> nodes = open().nodes();
      nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
      nodes.forEach(LocalNode::stop);
      nodes.forEach(TestCluster::searchLog);
    }
  }

  private static void searchLog(LocalNode node) {
    try {
      if (Files.isRegularFile(node.log())) {
        // A kill can cut a letter in two.
        HiddenErrors.search(new String(Files.readAllBytes(node.log()), StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
