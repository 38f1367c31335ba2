package org.evenmatch.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.common.FlowStyle;

/**
 * What a client needs to reach a cluster, stored as {@code cluster.yaml}. In the file, relative
 * paths start at the file's folder, so that the folder can be copied to another machine.
 *
 * @param cluster the cluster's id, or empty if the file does not name it
 * @param addresses {@code host:port} of some or all nodes
 * @param authority the PEM certificate of the cluster's authority
 * @param certificate the client's PEM certificate
 * @param key the client's PEM private key
 */
public record ConnectionFile(
    String cluster, List<String> addresses, Path authority, Path certificate, Path key) {
  private static final int VERSION = 1;

  public static ConnectionFile read(Path file) {
    Object document;
    try {
      document = SettingsFiles.read(file);
    } catch (IOException e) {
      throw Failure.badInput("cannot read the connection file " + file);
    }
    if (!(document instanceof Map<?, ?> entries)
        || !(entries.get("addresses") instanceof List<?> addresses)
        || addresses.isEmpty()) {
      throw Failure.badInput(file + " is not a connection file: it lists no addresses");
    }
    Object version = entries.get("version");
    if (version != null && !version.toString().equals(String.valueOf(VERSION))) {
      throw Failure.badInput(file + " has version " + version + "; this release reads " + VERSION);
    }
    if (!(Objects.requireNonNullElse(entries.get("cluster"), "") instanceof String cluster)
        || !cluster.matches("\\p{XDigit}*")) {
      throw Failure.badInput(file + ": 'cluster' must be a cluster's id, in quotation marks");
    }
    return new ConnectionFile(
        cluster,
        addresses.stream().map(String::valueOf).toList(),
        path(file, entries, "authority"),
        path(file, entries, "certificate"),
        path(file, entries, "key"));
  }

  /** The same credentials, for another cluster. */
  public ConnectionFile of(String otherCluster, List<String> otherAddresses) {
    return new ConnectionFile(otherCluster, otherAddresses, authority, certificate, key);
  }

  /** Where clients keep what they have learned through a connection file. */
  public static Path learnedBeside(Path file) {
    return file.resolveSibling(file.getFileName() + ".nodes");
  }

  /** Replaces the file in one step, and forgets what was learned through the old one. */
  public void write(Path file) throws IOException {
    Path folder = folderOf(file);
    Map<String, Object> entries = new LinkedHashMap<>();
    entries.put("version", VERSION);
    if (!cluster.isEmpty()) {
      entries.put("cluster", cluster);
    }
    entries.put("addresses", new ArrayList<>(addresses));
    entries.put("authority", shorten(folder, authority));
    entries.put("certificate", shorten(folder, certificate));
    entries.put("key", shorten(folder, key));
    Dump yaml = new Dump(DumpSettings.builder().setDefaultFlowStyle(FlowStyle.BLOCK).build());
    Path draft = folder.resolve(file.getFileName() + "." + UUID.randomUUID() + ".new");
    Files.writeString(draft, yaml.dumpToString(entries));
    SyncedFiles.sync(draft);
    Files.deleteIfExists(learnedBeside(file));
    SyncedFiles.rename(draft, file);
  }

  private static Path path(Path file, Map<?, ?> entries, String name) {
    if (!(entries.get(name) instanceof String text)) {
      throw Failure.badInput(file + " is not a connection file: it has no '" + name + "'");
    }
    return folderOf(file).resolve(text);
  }

  private static String shorten(Path folder, Path path) {
    Path absolute = path.toAbsolutePath().normalize();
    return (absolute.startsWith(folder) ? folder.relativize(absolute) : absolute).toString();
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
  }
}
