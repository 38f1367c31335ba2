package org.evenmatch.membership;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a data folder last ran, as CBOR in its {@link StateFile} {@code place}.
 *
 * <p>A copy of a folder still belongs to the original cluster. With its old settings it is a disk
 * that was put back. With another address, or without one of its seeds, it may as well be part of a
 * second cluster, whose users would then act on the original. Only the operator knows which, as
 * nothing tells a disk image from its original.
 *
 * @param zone null up to format 7
 * @param cluster the id that the folder had at that start
 * @param move the latest change of the node's id by a move
 */
@JsonIgnoreProperties("lock") // Format 7 noted an inode.
public record FolderPlace(
    String address,
    List<String> seeds,
    @Nullable String zone,
    @Nullable String cluster,
    @Nullable Move move) {
  record Move(String from, String to) {}

  /** The first format that has the file. */
  private static final int SINCE = 7;

  /** The address of an older folder that has just been restored. */
  private static final String ANYWHERE = "";

  private static final Logger LOG = LoggerFactory.getLogger(FolderPlace.class);

  /**
   * Notes where the folder runs now, or refuses other settings than its last.
   *
   * @param moved the operator's word that the folder is to stay in its cluster
   */
  public static void take(
      DataFolder folder, String address, List<String> seeds, String zone, boolean moved) {
    String cluster = folder.hello().cluster();
    Optional<FolderPlace> noted = read(folder);
    Optional<FolderPlace> last = noted.filter(it -> !it.address.equals(ANYWHERE));
    if (!moved && !cluster.isEmpty()) {
      FolderPlace here = new FolderPlace(address, seeds, zone, cluster, null);
      last.ifPresent(it -> here.requireSamePlace(it, folder));
      if (noted.isEmpty() && folder.format() < SINCE) {
        throw refusal(folder, "is from a release before 0.7.0, so it cannot tell if it is a copy");
      }
    }
    Move move =
        last.map(FolderPlace::move).filter(it -> it.to.equals(folder.nodeId())).orElse(null);
    if (last.filter(it -> !it.address.equals(address)).isPresent()) {
      // It may be a copy, and then replaces its original, which may still start.
      String former = folder.nodeId();
      folder.renew();
      move = new Move(former, folder.nodeId());
    }
    folder.movedFrom(move == null ? "" : move.from);
    FolderPlace now = new FolderPlace(address, seeds, zone, cluster, move);
    if (!last.equals(Optional.of(now))) {
      folder.onceWritable(() -> now.save(folder));
    }
  }

  private void save(DataFolder folder) {
    try {
      StateFile.write(file(folder), Wire.encode(this));
    } catch (IOException e) {
      // A full disk must not keep the node from starting.
      LOG.warn("cannot write {}: {}", file(folder), e.toString());
    }
  }

  /** Lets a restored folder start anywhere, unless it has run under its new id. */
  public static void forget(DataFolder folder) throws IOException {
    String cluster = folder.hello().cluster();
    if (read(folder).filter(it -> cluster.equals(it.cluster)).isPresent()) {
      return;
    }
    if (folder.format() < SINCE) {
      StateFile.write(
          file(folder), Wire.encode(new FolderPlace(ANYWHERE, List.of(), null, cluster, null)));
    } else {
      Files.deleteIfExists(file(folder));
    }
  }

  private void requireSamePlace(FolderPlace last, DataFolder folder) {
    if (!(address.equals(last.address) && seeds.containsAll(last.seeds))) {
      throw refusal(
          folder,
          "last ran at %s with the seeds %s, and still belongs to that cluster"
              .formatted(last.address, String.join(",", last.seeds)));
    }
    // Nodes without a zone count as one more, so copies in this one's rack would pass for spread.
    if ("".equals(zone) && last.zone != null && !last.zone.isEmpty()) {
      throw Failure.badInput(
          "%s last ran in the zone %s; give `--zone`, or start it once with `--moved` to have none"
              .formatted(folder.path(), last.zone));
    }
  }

  private static Failure refusal(DataFolder folder, String why) {
    return Failure.badInput(
        ("%s %s. To keep the node in its cluster, start it once with `--moved`. To make a cluster of"
                + " its own from a copy, run `evenmatch cluster restore` first. A new node needs an"
                + " empty folder")
            .formatted(folder.path(), why));
  }

  /**
   * Folders up to format 6 have none. A damaged file counts as none, but a failed read does not.
   */
  private static Optional<FolderPlace> read(DataFolder folder) {
    try {
      return StateFile.read(file(folder), FolderPlace::isOfFormat7)
          .map(bytes -> Wire.decode(bytes, FolderPlace.class));
    } catch (StateFile.DamagedException | RuntimeException e) {
      LOG.warn("{} is damaged, so the folder may run anywhere this time", file(folder));
      return Optional.empty();
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot read " + file(folder) + ": " + e, e);
    }
  }

  private static boolean isOfFormat7(byte[] bytes) {
    return Wire.decode(bytes, Map.class).containsKey("lock");
  }

  private static Path file(DataFolder folder) {
    return folder.path().resolve("place");
  }
}
