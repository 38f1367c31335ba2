package org.evenmatch.membership;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Ancestry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ancestry of the latest leader that this node has followed. It outlasts a restart, so that the
 * node never serves a history that lacks what it has seen confirmed.
 */
public final class KnownAncestry {
  /** The checksum keeps a damaged file from parting the node from its cluster. */
  record Stored(Ancestry ancestry, long checksum) {
    Stored(Ancestry ancestry) {
      this(ancestry, Hashing.xxh3_64().hashBytesToLong(Wire.encode(ancestry)));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(KnownAncestry.class);

  private final Path file;
  private final AtomicReference<Ancestry> known = new AtomicReference<>(Ancestry.NONE);

  KnownAncestry(Path file) {
    this.file = file;
  }

  /** A damaged file counts as none, like that of a wiped node. */
  void load() {
    try {
      if (Files.exists(file)) {
        Stored stored = Wire.decode(Files.readAllBytes(file), Stored.class);
        if (!stored.equals(new Stored(stored.ancestry()))) {
          throw new IOException("its checksum is wrong");
        }
        known.set(stored.ancestry());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot read {}: {}", file, e.toString());
    }
  }

  public Ancestry get() {
    return known.get();
  }

  /**
   * Takes note of a leader's ancestry, or refuses it.
   *
   * @param seeded whether it comes from a seed of this node, or from a node whose seed this is.
   *     Only that tells a cluster that has moved from a restored copy, which calls old addresses.
   */
  public void follow(Ancestry leader, boolean seeded) {
    Ancestry before = known.getAndUpdate(mine -> next(mine, leader, seeded));
    if (leader.isPast(before.last())) {
      save();
    }
  }

  private static Ancestry next(Ancestry mine, Ancestry leader, boolean seeded) {
    if (leader.moved() != mine.moved() && !(seeded && leader.moved() > mine.moved())) {
      throw Failure.notNow(
          "the leader belongs to a copy of this cluster on other addresses; check the seeds");
    }
    if (!leader.succeeds(mine)) {
      throw Failure.notNow(
          "the leader started from a log that lacks what this node has seen confirmed;"
              + " stop the side that is wrong, and empty its data folders");
    }
    return leader.isPast(mine.last()) ? leader : mine;
  }

  /** A full disk must not keep the node from its leader. */
  private synchronized void save() {
    try {
      SyncedFiles.write(file, Wire.encode(new Stored(known.get())));
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", file, e.toString());
    }
  }
}
