package org.evenmatch.cli;

import java.nio.file.Path;
import java.time.Duration;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command finds its cluster. */
final class ConnectionOptions {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The connection file. Default: $EVENMATCH_CLUSTER.")
  private @Nullable Path file;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to keep trying while the cluster is unavailable.")
  private @Nullable Integer patience;

  Client client() {
    return client(PATIENCE);
  }

  Client client(Duration usualPatience) {
    return patience == null
        ? open(file(), usualPatience)
        : open(file(), Duration.ofSeconds(patience)).patientFromTheStart();
  }

  /** The client with the longer patience that waiting for a job has by default. */
  Client patient(Client client) {
    return patience == null ? client.withPatience(JobWatcher.PATIENCE) : client;
  }

  static Client open(Path connectionFile) {
    return open(connectionFile, PATIENCE);
  }

  private static Client open(Path connectionFile, Duration patience) {
    ConnectionFile settings = ConnectionFile.read(connectionFile);

    Path learned = ConnectionFile.learnedBeside(connectionFile);
    return new Client(
        credentials(settings).clientContext(),
        settings.cluster(),
        settings.addresses(),
        learned,
        patience);
  }

  private static Credentials credentials(ConnectionFile settings) {
    return Credentials.load(settings.authority(), settings.certificate(), settings.key());
  }

  /** Whether the credential is that of one source. */
  boolean isOfSource() {
    return credentials(ConnectionFile.read(file())).isOfSource();
  }

  /** Whether an option or the environment names a cluster. */
  boolean isGiven() {
    return file != null || !System.getenv().getOrDefault("EVENMATCH_CLUSTER", "").isEmpty();
  }

  Path file() {
    if (file != null) {
      return file;
    }
    String named = System.getenv("EVENMATCH_CLUSTER");
    if (named == null || named.isEmpty()) {
      throw Failure.badInput(
          "no cluster given: pass --cluster FILE or set EVENMATCH_CLUSTER"
              + " ('evenmatch cluster start --dir D' writes D/cluster.yaml)");
    }
    return Path.of(named);
  }
}
