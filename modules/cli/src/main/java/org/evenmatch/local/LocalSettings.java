package org.evenmatch.local;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.membership.Address;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.NodeJvm;
import org.jspecify.annotations.Nullable;

/**
 * How a local cluster was set up, kept in its folder. Nodes are numbered from 1.
 *
 * @param created whether its voters have ever been started as a group
 * @param removed the numbers of the nodes that are not to be started again
 * @param compute the numbers that are kept for compute nodes
 * @param resting those of the compute nodes that are not wanted now
 */
public record LocalSettings(
    int nodes,
    int basePort,
    int tolerate,
    NodeJvm jvm,
    boolean created,
    List<Integer> removed,
    List<Integer> compute,
    List<Integer> resting) {
  /** What the operator asked for. Null means as before, or the default for a new cluster. */
  public record Requested(
      @Nullable Integer nodes,
      @Nullable Integer basePort,
      @Nullable Integer tolerate,
      @Nullable Integer threads,
      @Nullable Long memory,
      @Nullable Integer compute) {
    public Requested {
      if (compute != null && (compute < 0 || compute > MOST_NODES)) {
        throw Failure.badInput("--compute must be from 0 to 1000, not " + compute);
      }
    }
  }

  private static final int FORMAT = 1;
  private static final int MOST_NODES = 1000;
  private static final int DEFAULT_NODES = 5;
  private static final int DEFAULT_PORT = 7400;
  private static final int DEFAULT_TOLERATE = 2;
  private static final int MOST_TOLERATED = 4;
  private static final int PORTS_PER_NODE = 2;

  public LocalSettings {
    if (nodes < 1 || nodes - compute.size() > MOST_NODES) {
      throw Failure.badInput("--nodes must be from 1 to 1000, not " + (nodes - compute.size()));
    }
    checkTolerate(tolerate);
    if (nodes < 2 * tolerate + 1) {
      throw Failure.badInput(
          ("%d nodes cannot survive the loss of %d: that takes %d."
                  + " Start more nodes, or accept fewer losses with --tolerate %d")
              .formatted(nodes, tolerate, 2 * tolerate + 1, (nodes - 1) / 2));
    }
    if (basePort < 1 || basePort > 65_535 - PORTS_PER_NODE * nodes) {
      throw Failure.badInput(
          "--base-port %d leaves no room for %d ports".formatted(basePort, PORTS_PER_NODE * nodes));
    }
  }

  /** A cluster without compute nodes. */
  LocalSettings(
      int nodes, int basePort, int tolerate, NodeJvm jvm, boolean created, List<Integer> removed) {
    this(nodes, basePort, tolerate, jvm, created, removed, List.of(), List.of());
  }

  public static void checkTolerate(int tolerate) {
    if (tolerate < 0 || tolerate > MOST_TOLERATED) {
      throw Failure.badInput(
          "--tolerate must be from 0 to " + MOST_TOLERATED + ", not " + tolerate);
    }
  }

  /** By default the nodes share all cores, and half of the memory up to 1 GiB a thread. */
  static LocalSettings of(Requested requested) {
    int nodes = Objects.requireNonNullElse(requested.nodes(), DEFAULT_NODES);
    int sharing = Math.max(1, nodes + Objects.requireNonNullElse(requested.compute(), 0));
    int cores = Math.max(1, Runtime.getRuntime().availableProcessors() / sharing);
    int threads = Objects.requireNonNullElse(requested.threads(), cores);
    long share =
        Math.min(NodeJvm.machineMemory() / 2 / sharing, (threads + 1L) * 1024 * NodeJvm.MIB);
    long memory =
        Objects.requireNonNullElse(requested.memory(), Math.max(share, 512 * NodeJvm.MIB));
    return new LocalSettings(
            nodes,
            Objects.requireNonNullElse(requested.basePort(), DEFAULT_PORT),
            Objects.requireNonNullElse(requested.tolerate(), DEFAULT_TOLERATE),
            new NodeJvm(threads, memory),
            false,
            List.of())
        .withComputeNodes(requested.compute());
  }

  /** A cluster can grow, and its nodes can change size. Its ports and tolerance are fixed. */
  LocalSettings with(Requested requested, Consumer<String> notes) {
    if (requested.basePort() != null && requested.basePort() != basePort) {
      notes.accept(
          "This cluster keeps its base port " + basePort + "; `cluster restore` moves it.");
    }
    if (requested.tolerate() != null && requested.tolerate() != tolerate) {
      throw Failure.badInput(
          "this cluster was created with --tolerate " + tolerate + ", which is fixed");
    }
    int wanted = Objects.requireNonNullElse(requested.nodes(), 0);
    int present = storageNodes();
    if (requested.nodes() != null && wanted < present) {
      notes.accept("This cluster keeps its " + present + " nodes; `cluster remove` takes one out.");
    }
    NodeJvm resized =
        new NodeJvm(
            Objects.requireNonNullElse(requested.threads(), jvm.threads()),
            Objects.requireNonNullElse(requested.memory(), jvm.memory()));
    int grown = nodes + Math.max(0, wanted - present);
    return new LocalSettings(grown, basePort, tolerate, resized, created, removed, compute, resting)
        .withComputeNodes(requested.compute());
  }

  /** Resting compute nodes come back before new ones get numbers. */
  private LocalSettings withComputeNodes(@Nullable Integer wanted) {
    if (wanted == null) {
      return this;
    }
    List<Integer> known = compute.stream().filter(n -> !removed.contains(n)).toList();
    int grown = nodes + Math.max(0, wanted - known.size());
    List<Integer> all =
        Stream.concat(compute.stream(), IntStream.rangeClosed(nodes + 1, grown).boxed()).toList();
    return new LocalSettings(
        grown,
        basePort,
        tolerate,
        jvm,
        created,
        removed,
        all,
        known.stream().skip(wanted).toList());
  }

  LocalSettings movedTo(int port) {
    return new LocalSettings(nodes, port, tolerate, jvm, created, removed, compute, resting);
  }

  LocalSettings asCreated() {
    return new LocalSettings(nodes, basePort, tolerate, jvm, true, removed, compute, resting);
  }

  LocalSettings without(int number) {
    List<Integer> gone = Stream.concat(removed.stream(), Stream.of(number)).distinct().toList();
    return new LocalSettings(nodes, basePort, tolerate, jvm, created, gone, compute, resting);
  }

  List<Integer> numbers() {
    return IntStream.rangeClosed(1, nodes)
        .boxed()
        .filter(n -> !removed.contains(n) && !resting.contains(n))
        .toList();
  }

  int storageNodes() {
    return (int) numbers().stream().filter(n -> !compute.contains(n)).count();
  }

  Member.Role role(int number) {
    return compute.contains(number) ? Member.Role.COMPUTE : Member.Role.STORAGE;
  }

  Address address(int number) {
    return new Address("127.0.0.1", basePort + PORTS_PER_NODE * (number - 1));
  }

  static LocalSettings read(Path file) throws IOException {
    Properties stored = new Properties();
    try (Reader in = Files.newBufferedReader(file)) {
      stored.load(in);
      if (Integer.parseInt(stored.getProperty("format", "")) != FORMAT) {
        throw Failure.badInput(file + " was written by another release of Evenmatch");
      }
      return new LocalSettings(
          Integer.parseInt(stored.getProperty("nodes", "")),
          Integer.parseInt(stored.getProperty("base-port", "")),
          Integer.parseInt(stored.getProperty("tolerate", "")),
          new NodeJvm(
              Integer.parseInt(stored.getProperty("threads", "")),
              // Earlier releases took less than a node needs.
              Math.max(NodeJvm.LEAST_MEMORY, Long.parseLong(stored.getProperty("memory", "")))),
          !stored.getProperty("created", "").equals("false"),
          numbersOf(stored, "removed"),
          numbersOf(stored, "compute"),
          numbersOf(stored, "resting"));
    } catch (IllegalArgumentException e) {
      throw new Failure(Failure.Kind.DAMAGED, file + " is damaged: " + e.getMessage(), e);
    }
  }

  private static List<Integer> numbersOf(Properties stored, String key) {
    return Arrays.stream(stored.getProperty(key, "").split(","))
        .filter(number -> !number.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  private static String joined(List<Integer> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  void write(Path file) throws IOException {
    String text =
        String.join(
            "\n",
            "format=" + FORMAT,
            "nodes=" + nodes,
            "base-port=" + basePort,
            "tolerate=" + tolerate,
            "threads=" + jvm.threads(),
            "memory=" + jvm.memory(),
            "created=" + created,
            "removed=" + joined(removed),
            "compute=" + joined(compute),
            "resting=" + joined(resting));
    SyncedFiles.write(file, (text + "\n").getBytes(StandardCharsets.US_ASCII));
  }
}
