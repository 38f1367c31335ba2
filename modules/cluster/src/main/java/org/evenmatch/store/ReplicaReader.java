package org.evenmatch.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/**
 * Reads a range from whichever copies have it. Each copy carries on where the last one ended, and a
 * small range that is late is sought on another holder as well.
 */
final class ReplicaReader implements FileSource {
  private static final Duration HASTY = Duration.ofSeconds(2);
  private static final Duration PATIENT = Duration.ofSeconds(15);
  private static final String BAD_COPY = "its copy is missing or damaged";
  private static final int MOVED_FILES = 8192;
  private static final Duration SHORTEST_HEDGE = Duration.ofMillis(10);

  /** A hedge needs a buffer of its own, which no budget counts. */
  private static final int MOST_HEDGED_BYTES = 256 << 10;

  private static final Operation<StoreOperations.Range, Rpc.Nothing> RACED_READ =
      StoreOperations.READ.viaShortcuts();

  /** Reads this node's copy like {@link ReplicaDisk#read}, and has a bad one seen to. */
  interface OwnCopies {
    void read(String name, int offset, int length, ReplicaDisk.Sink sink);
  }

  private record Attempt(String node, Read read) {}

  private final StoreNodes nodes;
  private final Rpc rpc;
  private final ReplicaDisk disk;
  private final FileLookup lookup;
  private final TimedReads own;
  private final HedgeDelay hedges = new HedgeDelay(SHORTEST_HEDGE);

  /** The holders of files that have moved since their hints were written down, by name. */
  private final Cache<String, List<String>> moved =
      Caffeine.newBuilder().maximumSize(MOVED_FILES).executor(Runnable::run).build();

  ReplicaReader(StoreNodes nodes, Rpc rpc, ReplicaDisk disk, FileLookup lookup, OwnCopies own) {
    this.nodes = nodes;
    this.rpc = rpc;
    this.disk = disk;
    this.lookup = lookup;
    this.own = new TimedReads(own);
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    Objects.checkFromIndexSize(offset, /* size= */ length, /* length= */ file.size());
    List<String> holders = moved.getIfPresent(file.name());
    return new Read(holders == null ? file : file.heldBy(holders), offset, new byte[length]).run();
  }

  private final class Read {
    private final FileRef file;
    private final int offset;
    private byte[] bytes;
    private final Map<String, String> problems = new LinkedHashMap<>();
    private Operation<StoreOperations.Range, Rpc.Nothing> operation = StoreOperations.READ;
    private int done;

    Read(FileRef file, int offset, byte[] bytes) {
      this.file = file;
      this.offset = offset;
      this.bytes = bytes;
    }

    byte[] run() {
      boolean slowDisk = nodes.isAvoided(nodes.self()) || own.isStuck();
      if (!slowDisk) {
        fromOwnCopy();
      }
      if (fromUntried(file.holders(), it -> !it.equals(nodes.self()) && nodes.isTrusted(it))
          || (slowDisk && fromOwnCopy())
          || fromUntried(file.holders(), nodes::isUp)) {
        if (problems.containsValue(BAD_COPY)) {
          moved.put(
              file.name(),
              file.holders().stream().filter(it -> !BAD_COPY.equals(problems.get(it))).toList());
        }
        return bytes;
      }
      Set<String> holders = new LinkedHashSet<>(file.holders());
      // Those that the table lists stay, as they may be newer than this node's view.
      holders.removeIf(node -> !nodes.isMember(node));
      Failure unknown = null;
      try {
        FindFiles.Found found = lookup.find(List.of(file.name()));
        if (!found.garbage().isEmpty()) {
          throw new DamagedFile(
              file.name(), "file " + file.name() + " is gone: its job or data was dropped");
        }
        for (FileRef current : found.known()) {
          holders.addAll(current.holders());
          moved.put(file.name(), current.holders());
        }
      } catch (Failure e) {
        if (e.kind() != Failure.Kind.NOT_NOW) {
          throw e;
        }
        unknown = e;
      }
      if (fromUntried(holders, nodes::isUp) || fromAll(holders)) {
        return bytes;
      }
      boolean hopeless =
          unknown == null && holders.stream().map(problems::get).allMatch(BAD_COPY::equals);
      String why = nodes.describe(problems);
      throw hopeless
          ? new DamagedFile(
              file.name(), "every copy of file %s is lost or damaged%s".formatted(file.name(), why))
          : new Failure(
              Failure.Kind.NOT_NOW,
              "cannot read file %s now%s".formatted(file.name(), why),
              unknown);
    }

    private boolean fromOwnCopy() {
      return (file.holders().contains(nodes.self()) || disk.has(file.name()))
          && from(nodes.self(), HASTY);
    }

    /** Asks each suitable holder once, a neighbour first, in a random order to spread the load. */
    private boolean fromUntried(Collection<String> holders, Predicate<String> suitable) {
      if (done == bytes.length) {
        return true;
      }
      List<String> order = new ArrayList<>(holders);
      Collections.shuffle(order, ThreadLocalRandom.current());
      order.stream()
          .filter(this::isNeighbour)
          .findFirst()
          .ifPresent(near -> Collections.swap(order, 0, order.indexOf(near)));
      order.removeIf(node -> !suitable.test(node) || problems.containsKey(node));
      if (done == 0 && order.size() > 1 && bytes.length <= MOST_HEDGED_BYTES) {
        race(order);
      }
      for (String node : order) {
        if (done < bytes.length && !problems.containsKey(node)) {
          from(node, HASTY);
        }
      }
      return done == bytes.length;
    }

    /**
     * Asks one more holder whenever all so far are late, until one has answered or all have failed.
     * The losers end by themselves, as an interrupt would close their connections.
     */
    private void race(List<String> order) {
      CompletionService<Attempt> ended =
          new ExecutorCompletionService<>(Thread::startVirtualThread);
      List<String> open = new ArrayList<>(order.subList(0, 1));
      long delay = hedges.early(bytes.length);
      long begun = System.nanoTime();
      byte[] buffer = bytes;
      var _ = ended.submit(() -> attempt(order.getFirst(), buffer));
      try {
        for (int asked = 1; !open.isEmpty(); ) {
          Future<Attempt> next = ended.poll(delay, TimeUnit.NANOSECONDS);
          if (next != null) {
            Attempt attempt = Waits.result(next);
            if (adopt(attempt.read)) {
              long waited = System.nanoTime() - begun;
              open.subList(0, open.indexOf(attempt.node))
                  .forEach(other -> nodes.doubts().overtaken(other, waited));
              if (asked == 1) {
                nodes.doubts().kept(attempt.node);
              }
              return;
            }
            open.remove(attempt.node);
          } else if (asked < order.size() && hedges.allowsEarly()) {
            String node = order.get(asked++);
            open.add(node);
            var _ = ended.submit(() -> attempt(node, new byte[buffer.length]));
          } else {
            delay = Long.MAX_VALUE;
          }
        }
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
    }

    private Attempt attempt(String node, byte[] buffer) {
      Read attempt = new Read(file, offset, buffer);
      long begun = System.nanoTime();
      attempt.operation = RACED_READ;
      if (attempt.from(node, HASTY)) {
        hedges.took(System.nanoTime() - begun, buffer.length);
      }
      return new Attempt(node, attempt);
    }

    /** Takes over what an ended attempt has got, and says whether that is all. */
    private boolean adopt(Read attempt) {
      problems.putAll(attempt.problems);
      if (attempt.done > done) {
        bytes = attempt.bytes;
        done = attempt.done;
      }
      return done == bytes.length;
    }

    private boolean isNeighbour(String node) {
      return nodes.isMember(node) && rpc.relaysTo(nodes.address(node)).isEmpty();
    }

    /** Goes round for as long as that helps: copies may be damaged in different places. */
    private boolean fromAll(Set<String> holders) {
      int before;
      do {
        before = done;
        for (String node : holders) {
          if (from(node, nodes.isUp(node) ? PATIENT : HASTY)) {
            return true;
          }
        }
      } while (done > before);
      return false;
    }

    private boolean from(String node, Duration idle) {
      StoreNodes.checkInterrupt();
      try {
        if (node.equals(nodes.self())) {
          fromDisk(idle);
        } else {
          fromPeer(node, idle);
        }
        if (done < bytes.length) {
          problems.put(node, BAD_COPY);
        }
      } catch (Failure | IOException e) {
        StoreNodes.checkInterrupt();
        problems.put(node, String.valueOf(e.getMessage()));
        nodes.doubt(node);
      }
      return done == bytes.length;
    }

    private void fromDisk(Duration idle) {
      own.read(
          file.name(),
          offset + done,
          bytes.length - done,
          idle,
          (chunk, from, count) -> {
            System.arraycopy(chunk, from, bytes, done, count);
            done += count;
          });
    }

    private void fromPeer(String node, Duration idle) throws IOException {
      StoreOperations.Range rest =
          new StoreOperations.Range(node, file.name(), offset + done, bytes.length - done);
      try (InputStream in = rpc.download(nodes.address(node), operation, rest, idle)) {
        for (int count = 0; count >= 0 && done < bytes.length; done += Math.max(0, count)) {
          count = in.read(bytes, done, bytes.length - done);
        }
      }
    }
  }
}
