package org.evenmatch.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.consensus.RestoredFolders;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.AdminClient;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on this machine, with everything that it stores in one folder. */
public final class LocalCluster {
  private static final String SETTINGS = "local.properties";
  private static final int SEEDS = 9;

  private interface Work {
    void run() throws IOException;
  }

  private final Path dir;
  private LocalSettings settings;

  private LocalCluster(Path dir, LocalSettings settings) {
    this.dir = dir;
    this.settings = settings;
  }

  public static boolean exists(Path dir) {
    return Files.exists(dir.resolve(SETTINGS));
  }

  public static LocalCluster open(Path dir) throws IOException {
    if (!exists(dir)) {
      throw Failure.badInput(dir + " holds no local cluster; `evenmatch cluster start` makes one");
    }
    return new LocalCluster(dir.toRealPath(), LocalSettings.read(dir.resolve(SETTINGS)));
  }

  /** Creates the cluster or brings back its missing nodes, and returns once they all serve. */
  public static LocalCluster start(
      Path dir, LocalSettings.Requested requested, Consumer<String> notes) throws IOException {
    // The requested settings are checked before anything is written.
    LocalSettings first = exists(dir) ? open(dir).settings : LocalSettings.of(requested);
    if (Files.isRegularFile(dir)) {
      throw Failure.badInput(dir + " is a file, not a folder");
    }
    LocalCluster cluster = new LocalCluster(Files.createDirectories(dir).toRealPath(), first);
    cluster.locked(
        () -> {
          // A node that turns out to be removed may leave fewer than were asked for.
          do {
            cluster.change(cluster.settings.with(requested, notes));
            cluster.bringUp(cluster.stopped());
          } while (requested.nodes() != null
              && cluster.settings.storageNodes() < requested.nodes());
        });
    return cluster;
  }

  public List<LocalNode> nodes() {
    return settings.numbers().stream().map(this::node).toList();
  }

  private LocalNode node(int number) {
    return new LocalNode(dir, number, settings.address(number), settings.role(number));
  }

  public AdminClient admin() {
    return new AdminClient(credentials(), addresses());
  }

  /** Refuses if the nodes on this cluster's ports run on another copy of its folder. */
  public void requireOwnNodes() {
    if (nodes().stream().allMatch(node -> node.process().isEmpty())
        && !admin().report().answers().isEmpty()) {
      throw Failure.notNow("no node of " + dir + " runs; those on its ports use another folder");
    }
  }

  public Path connectionFile() {
    return dir.resolve("cluster.yaml");
  }

  public void stop() throws IOException {
    locked(
        () -> {
          // All at once, so that the last ones do not start to make up for the first.
          nodes().forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
          nodes().forEach(LocalNode::stop);
        });
  }

  /** Restarts one node at a time, each once the cluster is whole again. */
  public void restart(Consumer<String> notes) throws IOException {
    locked(
        () -> {
          bringUp(stopped());
          Optional<String> leader = admin().report().leader().map(n -> n.self().member().name());
          List<LocalNode> order = new ArrayList<>(nodes());
          order.sort(Comparator.comparing(node -> leader.equals(Optional.of(node.name()))));
          for (LocalNode node : order) {
            notes.accept("Restarting " + node.name() + ".");
            node.leave();
            bringUp(List.of(node));
          }
        });
  }

  /** Makes the stopped nodes a new cluster of this id, on other ports if one is given. */
  public void restore(String cluster, @Nullable Integer basePort) throws IOException {
    locked(
        () -> {
          settings = basePort == null ? settings : settings.movedTo(basePort);
          RestoredFolders.restore(
              Stream.concat(settings.numbers().stream(), settings.resting().stream())
                  .map(n -> node(n).dir())
                  .filter(DataFolder::exists)
                  .toList(),
              cluster,
              () -> {
                ConnectionFiles.write(dir, credentials(), cluster, addresses());
                save();
              });
        });
  }

  /** Stops a node that has been removed from the cluster, and never starts it again. */
  public void forget(String name) throws IOException {
    locked(
        () -> {
          for (LocalNode node : nodes()) {
            if (node.name().equals(name)) {
              node.stop();
              settings = settings.without(node.number());
              save();
            }
          }
        });
  }

  /** Stops the compute nodes that the new settings do not want. */
  private void change(LocalSettings next) {
    nodes().stream()
        .filter(node -> next.resting().contains(node.number()))
        .forEach(LocalNode::stop);
    settings = next;
  }

  private List<LocalNode> stopped() {
    return nodes().stream().filter(node -> node.process().isEmpty()).toList();
  }

  private void bringUp(List<LocalNode> down) throws IOException {
    if (nodes().stream().anyMatch(LocalNode::wasMoved)) {
      throw Failure.notNow(
          dir + " was moved while its nodes ran; stop the cluster, and then start it");
    }
    if (down.size() < nodes().size()) {
      // Refuses nodes of another release, before a start upgrades the folders of their fellows.
      admin().report();
    }
    Map<LocalNode, Process> started = launch(down);
    StartupMonitor startup = new StartupMonitor(admin(), nodes(), started);
    if (!settings.created()) {
      startup.create(firstAddresses(2 * settings.tolerate() + 1), settings.tolerate());
      settings = settings.asCreated();
      save();
    }
    try {
      ConnectionFiles.write(dir, credentials(), startup.awaitServing().cluster(), addresses());
    } catch (Failure failure) {
      // Its removal may have been cut off, or made through another connection file.
      LocalNode removed =
          nodes().stream().filter(LocalNode::stoppedAsRemoved).findAny().orElseThrow(() -> failure);
      settings = settings.without(removed.number());
      save();
      bringUp(stopped());
    }
  }

  Map<LocalNode, Process> launch(List<LocalNode> down) throws IOException {
    StartupMonitor.awaitFreePorts(down);
    if (!settings.created() && Files.notExists(Credentials.authority(credentials()))) {
      Issuer.create(credentials(), List.of());
    }
    save();
    // While it warms up, even a one-thread node keeps that thread and two compilers busy.
    boolean crowded =
        nodes().size() * Math.max(3, settings.jvm().threads())
            > Runtime.getRuntime().availableProcessors();
    Map<LocalNode, Process> started = new LinkedHashMap<>();
    for (LocalNode node : down) {
      started.put(node, node.start(settings.jvm(), crowded, credentials(), firstAddresses(SEEDS)));
    }
    return started;
  }

  private void save() throws IOException {
    Path file = dir.resolve(SETTINGS);
    if (!exists(dir) || !LocalSettings.read(file).equals(settings)) {
      settings.write(file);
    }
    String cluster = settings.created() ? knownId() : "";
    ConnectionFiles.write(dir, credentials(), cluster, addresses());
  }

  private String knownId() {
    try {
      return ConnectionFile.read(connectionFile()).cluster();
    } catch (Failure _) {
      // A lost file gets its id back once the nodes serve.
      return "";
    }
  }

  private List<String> addresses() {
    return nodes().stream().map(LocalNode::address).toList();
  }

  /** Of storage nodes, since only those are sure to stay. */
  private List<String> firstAddresses(int count) {
    return nodes().stream()
        .filter(node -> node.role() == Member.Role.STORAGE)
        .map(LocalNode::address)
        .limit(count)
        .toList();
  }

  private Path credentials() {
    return dir.resolve("credentials");
  }

  /** Commands that change the cluster take turns, and each sees the settings of the last. */
  private void locked(Work work) throws IOException {
    try (FileChannel file =
            FileChannel.open(
                dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = file.lock()) {
      if (exists(dir)) {
        settings = LocalSettings.read(dir.resolve(SETTINGS));
      }
      work.run();
    }
  }
}
