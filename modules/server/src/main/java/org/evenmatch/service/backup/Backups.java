package org.evenmatch.service.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.file.FindKeepers;
import org.evenmatch.metadata.restore.BackupHolds;
import org.evenmatch.store.FileStore;
import org.evenmatch.store.Moments;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.jsontype.TypeSerializer;

/** Gives out one moment of the cluster, and then the files of that moment. */
public final class Backups {
  private static final int READ_BYTES = 256 << 10;

  /** A file, with the addresses of the nodes that serve it best. */
  public record File(String name, int size, List<String> nodes) {}

  /** A moment whose files the cluster holds. It passes from the leader straight into the JSON. */
  private final class Opened extends JacksonSerializable.Base {
    private final String id = Ids.next();
    private final Moments.Arriving moment = store.moments().take(id);

    @Override
    public void serialize(JsonGenerator json, SerializationContext context) {
      try (moment) {
        json.writeStartObject()
            .writeStringProperty("backup", id)
            .writeStringProperty("cluster", cluster.id())
            .writeNumberProperty("number", moment.head().hold().number())
            .writeStringProperty("epoch", moment.head().hold().epoch())
            .writeBooleanProperty("alone", moment.head().hold().alone())
            .writeStringProperty("time", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString())
            .writeNumberProperty("format", FormatVersion.current())
            .writeName("state")
            .writeBinary(moment.in(), moment.head().stateBytes());
        json.writeArrayPropertyStart("files");
        moment.files().forEach(file -> json.writePOJO(describe(file)));
        json.writeEndArray().writeEndObject();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void serializeWithType(
        JsonGenerator json, SerializationContext context, TypeSerializer type) {
      serialize(json, context);
    }
  }

  private final Cluster cluster;
  private final FileStore store;
  private final BackupPace pace;

  /** Sends files at full speed only while the node is {@code idle}. */
  public Backups(Cluster cluster, FileStore store, BooleanSupplier idle) {
    pace = new BackupPace(cluster.self().member().threads(), idle, System.nanoTime());
    this.cluster = cluster;
    this.store = store;
  }

  /** Takes a moment, unless the cluster lacks the one that it is to follow. */
  public JacksonSerializable open(long after, @Nullable String epoch) {
    if (!cluster.metadata().query(new BackupTable.Follows(after, epoch))) {
      throw Failure.badInput(
          "backup %d is from a later state than the one to which the cluster was put back; restore that backup, or back up to another place"
              .formatted(after));
    }
    return new Opened();
  }

  public void renew(String id) {
    cluster.metadata().submit(new BackupHolds.Renew(id));
  }

  public void close(String id) {
    cluster.metadata().submit(new BackupHolds.End(id));
  }

  public FileRef find(String id, String name) {
    return cluster.metadata().query(new BackupHolds.FindFile(id, FileNames.checked(name)));
  }

  /** Streams a file. Each of its blocks has passed the store's checksum. */
  public void copy(FileRef file, OutputStream out) throws IOException {
    for (int at = 0; at < file.size(); at += READ_BYTES) {
      int length = Math.min(READ_BYTES, file.size() - at);
      Threads.sleep(pace.delay(length, System.nanoTime()));
      out.write(read(file, at, length));
    }
  }

  private byte[] read(FileRef file, int at, int length) {
    try {
      return store.read(file, at, length);
    } catch (DamagedFile lost) {
      if (FormatVersion.current() < FindKeepers.SINCE) {
        throw lost;
      }
      String keepers = cluster.metadata().query(new FindKeepers(List.of(file.name())));
      throw new DamagedFile(file.name(), lost.getMessage() + keepers);
    }
  }

  private File describe(FileRef file) {
    return new File(
        file.name(),
        file.size(),
        carriers(cluster, file.holders().stream().flatMap(id -> cluster.peer(id).stream())));
  }

  /**
   * The addresses of the live ones among some nodes, shuffled. The leader is spared if it can be.
   */
  static List<String> carriers(Cluster cluster, Stream<Cluster.Peer> nodes) {
    List<String> addresses =
        nodes
            .filter(Cluster.Peer::up)
            .map(peer -> peer.member().address())
            .collect(Collectors.toCollection(ArrayList::new));
    if (addresses.size() > 1) {
      cluster.leader().ifPresent(leader -> addresses.remove(leader.member().address()));
    }
    Collections.shuffle(addresses);
    return addresses;
  }
}
