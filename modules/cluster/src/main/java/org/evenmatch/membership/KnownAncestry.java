package org.evenmatch.membership;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.Ancestry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ancestry of the latest leader that this node has followed. It outlasts a restart, so that the
 * node never serves a history that lacks what it has seen confirmed.
 *
 * <p>Heartbeats raise the last index too often to replace a file each time. So the {@link
 * NumberFile} {@code seen} has the generation and index of the latest change that the node heard
 * of.
 */
public final class KnownAncestry {
  /** The layout of format 5, which the checksum covers. Its last field has no use any more. */
  record Entry(List<Ancestry.Position> path, long forced, long moved) {}

  /** The checksum keeps a damaged file from parting the node from its cluster. */
  record Stored(Entry ancestry, long checksum) {
    Stored(Entry ancestry) {
      this(ancestry, Hashing.xxh3_64().hashBytesToLong(Wire.encode(ancestry)));
    }
  }

  public static final String OUTLASTED =
      "this node has followed voters that started from old disks; empty its data folder";

  private static final Logger LOG = LoggerFactory.getLogger(KnownAncestry.class);

  private final Path file;
  private final AtomicReference<Ancestry> known = new AtomicReference<>(Ancestry.NONE);
  private volatile long outlasted;
  private boolean unsaved;
  private Ancestry.Position saved = Ancestry.NONE.last();

  KnownAncestry(Path file) {
    this.file = file;
  }

  /** A damaged file counts as none, like that of a wiped node. A failed read throws. */
  void load() {
    try {
      Stored stored = StateFile.read(file, _ -> true).map(KnownAncestry::decode).orElse(null);
      if (stored != null) {
        known.set(new Ancestry(stored.ancestry().path(), stored.ancestry().forced()));
        NumberFile.read(seenFile(), 2).ifPresent(it -> reach(new Ancestry.Position(it[0], it[1])));
        saved = known.get().last();
      }
    } catch (RuntimeException e) {
      LOG.warn("{} is damaged: {}", file, e.toString());
    } catch (IOException e) {
      throw new Failure(
          Failure.Kind.NOT_NOW, "cannot read %s or %s: %s".formatted(file, seenFile(), e), e);
    }
  }

  private static Stored decode(byte[] bytes) {
    Stored stored = Wire.decode(bytes, Stored.class);
    if (!stored.equals(new Stored(stored.ancestry()))) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    return stored;
  }

  public Ancestry get() {
    return known.get();
  }

  /** Takes note of another node's ancestry, which may show that this one is from an old log. */
  public void meet(Ancestry other) {
    Ancestry mine = known.get();
    if (other.outlasts(mine)) {
      outlasted = mine.last().generation();
    }
  }

  /** Whether this node has heard that a generation is no part of the cluster's true history. */
  boolean disowns(long generation) {
    return generation < known.get().forced() || generation <= outlasted;
  }

  /** Takes note of a leader's ancestry, or refuses it. */
  public void follow(Ancestry leader) {
    meet(leader);
    Ancestry before = known.getAndUpdate(mine -> next(mine, leader));
    if (leader.isPast(before.last())) {
      save();
    }
  }

  /** The same, but it waits for the disk only if the generation is new. */
  void hear(Ancestry leader) {
    if (leader.last().generation() == known.get().last().generation()) {
      reach(leader.last());
    } else {
      follow(leader);
    }
  }

  /** Takes note of a committed entry, if it is of the generation that this node follows. */
  void reach(Ancestry.Position committed) {
    known.updateAndGet(
        mine ->
            mine.last().generation() == committed.generation()
                    && mine.last().index() < committed.index()
                ? mine.reaching(committed)
                : mine);
  }

  /** Stores what {@link #reach} has noted, and an ancestry whose write has failed. */
  synchronized void saveSeen() {
    if (unsaved) {
      save();
    }
    Ancestry.Position last = known.get().last();
    if (last.equals(saved)) {
      return;
    }
    try {
      NumberFile.write(seenFile(), last.generation(), last.index());
      saved = last;
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", seenFile(), e.toString());
    }
  }

  private Path seenFile() {
    return file.resolveSibling("seen");
  }

  private static Ancestry next(Ancestry mine, Ancestry leader) {
    if (leader.outlasts(mine)) {
      throw Failure.notNow(OUTLASTED);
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
      Ancestry now = known.get();
      StateFile.write(file, Wire.encode(new Stored(new Entry(now.path(), now.forced(), 0))));
      unsaved = false;
    } catch (IOException e) {
      if (!unsaved) {
        LOG.warn("cannot write {}: {}", file, e.toString());
      }
      unsaved = true;
    }
  }
}
