package org.evenmatch.cli.admin;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.client.SettingsFiles;
import org.evenmatch.membership.Address;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.NodeConfig;
import org.evenmatch.node.NodeJvm;
import org.evenmatch.node.NodeProcess;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(
    description = {
      "Runs one node of a cluster, until it is stopped.",
      "It finds the cluster through its seeds. A new cluster needs `cluster create` once."
    },
    footer = {
      "%nExample:",
      "  evenmatch node --data /var/lib/evenmatch --credentials /etc/evenmatch/credentials \\",
      "    --seeds host1,host2,host3,host4,host5"
    })
public final class NodeCommand implements Callable<Integer> {
  static final int DEFAULT_PORT = 7400;

  private static final Set<String> PATHS = Set.of("data", "credentials");

  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "A YAML file with any of these options, without dashes. Options given here win.")
  private @Nullable Path config;

  @Option(names = "--data", paramLabel = "DIR", description = "The node's data folder.")
  private @Nullable Path data;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "A folder with ca.pem, node.pem and node.key from `credentials create`.")
  private @Nullable Path credentials;

  @Option(
      names = "--seeds",
      paramLabel = "HOST[:PORT],...",
      description = "Some storage nodes of the cluster. One that answers is enough.")
  private String seeds = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = "Where to listen; voters use the next port too. Default: 0.0.0.0:7400.")
  private String listen = "0.0.0.0";

  @Option(
      names = "--advertise",
      paramLabel = "HOST[:PORT]",
      description = "Where others call this node. Default: as --listen, or the host's name.")
  private @Nullable String advertise;

  @Option(
      names = "--probe-port",
      paramLabel = "PORT",
      description = "Also answer /health and /ready there, in plain HTTP.")
  private @Nullable Integer probePort;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique in the cluster. Default: from the advertised address.")
  private @Nullable String name;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Its rack or site. Copies and voters are spread over zones.")
  private String zone = "";

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description =
          "storage, or compute for no copy and no vote. Default: the folder's last role, or storage.")
  private @Nullable String role;

  @Option(
      names = "--moved",
      description =
          "The data folder has another address or fewer seeds, or is from before 0.7.0, and is to stay in its cluster.")
  private boolean moved;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Compute threads. Default: all cores.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "For the whole process, such as 4g. Default: 85%% of the machine's or container's.")
  private @Nullable String memory;

  /**
   * Skips the long warm-ups, which leaves their cores to other nodes on the machine. It is off
   * because a node's first loads and jobs are then slower. Turn it on where nodes have fewer than
   * three cores each, as {@code cluster start} does. See journal/secondary-warm-ups.md.
   */
  @Option(names = "--crowded", hidden = true)
  private boolean crowded;

  /** Adds the default port where there is none. */
  static String address(String text, int port) {
    String host = text.strip();
    return Address.parse(host.matches(".*:[^\\]]*") ? host : host + ":" + port).toString();
  }

  static List<String> addresses(String list) {
    return Arrays.stream(list.split(","))
        .filter(seed -> !seed.isBlank())
        .map(seed -> address(seed, DEFAULT_PORT))
        .distinct()
        .toList();
  }

  @Override
  public Integer call() throws IOException {
    NodeJvm.lookNamesUpOften();
    List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
    NodeCommand merged = config == null ? this : withFile(config, arguments);
    NodeConfig settings = merged.settings();
    if (!NodeJvm.isCurrent()) {
      long bytes =
          merged.memory == null
              ? NodeJvm.machineMemory() / 100 * 85
              : NodeJvm.parseSize(merged.memory);
      if (bytes > NodeJvm.machineMemory()) {
        throw Failure.badInput(
            "--memory is %d MiB, but this machine or container has only %d MiB"
                .formatted(bytes / NodeJvm.MIB, NodeJvm.machineMemory() / NodeJvm.MIB));
      }
      new NodeJvm(settings.threads(), bytes).replaceThisProcess(arguments);
    }
    System.setProperty("evenmatch.node", settings.name());
    throw Failure.badInput(NodeProcess.run(settings));
  }

  private NodeConfig settings() throws IOException {
    if (data == null || credentials == null || addresses(seeds).isEmpty()) {
      throw Failure.badInput("a node needs --data, --credentials and --seeds");
    }
    Address bound = Address.parse(address(listen, DEFAULT_PORT));
    String host = advertise;
    if (host == null) {
      boolean everywhere = InetAddress.getByName(bound.host()).isAnyLocalAddress();
      host = everywhere ? InetAddress.getLocalHost().getHostName() : bound.host();
    }
    String advertised = address(host, bound.port());
    String chosen =
        name != null ? name : advertised.replaceFirst(":7400$", "").replaceAll("[^\\w.-]", "-");
    if (!chosen.matches("[\\w.-]{1,128}")) {
      throw Failure.badInput(
          "a node's name is 1 to 128 letters, digits, dots, dashes or underscores");
    }
    return new NodeConfig(
        chosen,
        data,
        credentials,
        bound.toString(),
        advertised,
        probePort == null ? 0 : probePort(probePort, bound),
        addresses(seeds),
        zone,
        role == null ? null : role(),
        moved,
        threads,
        crowded);
  }

  private static int probePort(int port, Address bound) {
    if (port < 1 || port > 65_535 || port == bound.port() || port == bound.port() + 1) {
      throw Failure.badInput(
          "--probe-port must be from 1 to 65535, and neither the node's port nor the next");
    }
    return port;
  }

  private Member.Role role() {
    return Arrays.stream(Member.Role.values())
        .filter(known -> known.label().equalsIgnoreCase(role))
        .findAny()
        .orElseThrow(
            () -> Failure.badInput("--role must be storage or compute, not '" + role + "'"));
  }

  /** Reads the file's entries as options, followed by those of the command line. */
  private static NodeCommand withFile(Path file, List<String> arguments) throws IOException {
    NodeCommand merged = new NodeCommand();
    try {
      if (!(SettingsFiles.read(file) instanceof Map<?, ?> entries)) {
        throw Failure.badInput(file + " must hold lines such as 'data: /var/lib/evenmatch'");
      }
      List<String> options = new ArrayList<>();
      entries.forEach((key, value) -> options.add(option(file, String.valueOf(key), value)));
      options.addAll(arguments.subList(1, arguments.size()));
      new CommandLine(merged)
          .setExpandAtFiles(false)
          .setOverwrittenOptionsAllowed(true)
          .parseArgs(options.toArray(String[]::new));
    } catch (CommandLine.ParameterException e) {
      throw new Failure(Failure.Kind.BAD_INPUT, file + ": " + e.getMessage(), e);
    }
    return merged;
  }

  private static String option(Path file, String key, @Nullable Object value) {
    if (value == null || value instanceof Map) {
      throw Failure.badInput(file + ": '" + key + "' needs a value");
    }
    String text =
        value instanceof List<?> list
            ? list.stream().map(String::valueOf).collect(Collectors.joining(","))
            : value.toString();
    return "--" + key + "=" + (PATHS.contains(key) ? file.resolveSibling(text) : text);
  }
}
