package org.evenmatch.service.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.consensus.BackupState;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Hello;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.restore.Restoration;
import org.evenmatch.store.FileStore;

/** Takes a backup's state and then its files from a caller, and installs them together. */
public final class Restores {
  /**
   * A restore that waits for files.
   *
   * @param nodes the addresses to send the files to
   * @param credentials how many credentials of sources the backup has
   */
  public record Begun(String restore, List<String> missing, List<String> nodes, int credentials) {}

  private final Cluster cluster;
  private final FileStore store;

  public Restores(Cluster cluster, FileStore store) {
    this.cluster = cluster;
    this.store = store;
  }

  /** Begins a restore, or takes up one that was interrupted. */
  public Begun begin(int format, InputStream state) throws IOException {
    if (!Hello.reads(format) || format > FormatVersion.current()) {
      throw Failure.badInput(
          "the backup has format version %d, and this cluster reads up to %d; restore it with a later release, after `cluster upgrade`"
              .formatted(format, FormatVersion.current()));
    }
    // A second state may not fit the heap of a voter that has one.
    cluster.metadata().query(new Restoration.RequireEmpty());
    Restoration.Plan plan = Restoration.Plan.of(decode(state));
    plan.commands().forEach(cluster.metadata()::submit);
    plan.freeing(List.of(cluster.metadata().query(new Restoration.ListSent(plan.id()))))
        .forEach(cluster.metadata()::submit);
    Set<String> arrived =
        arrived(plan.id()).stream().map(FileRef::name).collect(Collectors.toSet());
    return new Begun(
        plan.id(),
        plan.files().stream().filter(name -> !arrived.contains(name)).toList(),
        Backups.carriers(cluster, cluster.storage().stream()),
        plan.credentials());
  }

  /** Stores one file, if it has this size and checksum. */
  public void add(String id, String name, int size, long crc32c, InputStream body)
      throws IOException {
    cluster.metadata().query(new Restoration.TakesFile(id, FileNames.checked(name)));
    byte[] content = new byte[size];
    boolean whole = body.readNBytes(content, 0, size) == size && body.read() < 0;
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    if (!whole || checksum.getValue() != crc32c) {
      throw Failure.badInput("file " + name + " does not have the stated size and checksum");
    }
    cluster.metadata().submit(new Restoration.AddFile(id, store.saveAs(name, content)));
  }

  /** Installs the backup, once every holder has confirmed its copies. */
  public void finish(String id, boolean credentials) {
    Supplier<Command<Boolean>> finish =
        () -> {
          var _ = store.restore(arrived(id));
          return new Restoration.Finish(id, credentials);
        };
    cluster.metadata().submit(finish.get(), finish);
  }

  private List<FileRef> arrived(String id) {
    return List.of(cluster.metadata().query(new Restoration.ListArrived(id)));
  }

  private ClusterState decode(InputStream state) throws IOException {
    return BackupState.read(state, cluster.peers().stream().map(Cluster.Peer::member).toList());
  }
}
