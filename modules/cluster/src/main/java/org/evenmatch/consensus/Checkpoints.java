package org.evenmatch.consensus;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.ratis.io.CorruptedFileException;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.DiskMonitor;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileRetention;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.file.FreeDroppedFiles;
import org.evenmatch.metadata.file.MarkCheckpoint;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TransferTurn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Copies of the replicated state on a few nodes, if possible ones that do not vote. Compaction
 * makes files garbage that older logs still need, so no garbage is deleted until the state after it
 * has been copied. The files of replaced batches, and of what was dropped, wait likewise. A forced
 * recovery from such a log starts from the copy instead.
 */
final class Checkpoints {
  /**
   * An encoded state, and its place in history.
   *
   * @param progress the number of compactions and of releases of replaced batches
   */
  record Checkpoint(
      long generation,
      @JsonProperty("compactions") long progress,
      @JsonDeserialize(using = CompressedState.class) byte[] state) {
    static final Checkpoint NONE = new Checkpoint(-1, -1, new byte[0]);
    static final Comparator<Checkpoint> PROGRESS =
        Comparator.comparingLong(Checkpoint::generation).thenComparingLong(Checkpoint::progress);

    FrameParts encodeWith(FrozenState whole) {
      return FrameParts.of(new InParts(generation, progress, whole.encode()));
    }
  }

  record InParts(long generation, long compactions, FrameParts state) {}

  @JsonIgnoreProperties("state")
  record WithoutState(long generation, long compactions) {}

  /** Names the node, as a wiped one takes over its address. The file follows. */
  record Save(Hello hello, String node, Checkpoint position) {}

  private record Sent(List<String> holders, boolean metFullDisk) {}

  /** What a search keeps of a state, as two whole ones may not fit the heap. */
  private record Outline(long progress, List<String> members) {
    static Outline of(byte[] encoded) {
      ClusterState state = Wire.decode(encoded, ClusterState.class);
      return new Outline(
          state.files().retention().checkpointProgress(),
          state.members().storage().stream().map(Member::address).toList());
    }
  }

  static final Operation<Save, Boolean> SAVE =
      new Operation<>("checkpoint.save", Save.class, Boolean.class);
  private static final Operation<Hello, Checkpoint> READ =
      new Operation<>("checkpoint.read", Hello.class, Checkpoint.class).underAnyAddress();

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final String CALLER = "the calling node";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** So many looks take a minute, which is also what a copy of a file gets. */
  private static final int LASTING = 7;

  final DropNotes drops;

  private final Rpc rpc;
  private final DataFolder folder;
  private final Path file;
  private final ReservedFile room;
  private final TransferTurn turn = new TransferTurn();
  private final LongSupplier clock;
  private final CheckpointSchedule schedule = new CheckpointSchedule();

  /** The first failed read since the last good one, and each {@link #lookAgain} after it. */
  private final AtomicInteger failedLooks = new AtomicInteger();

  Checkpoints(Rpc rpc, DataFolder folder) {
    this(rpc, folder, System::nanoTime);
  }

  Checkpoints(Rpc rpc, DataFolder folder, LongSupplier clock) {
    this.clock = clock;
    this.rpc = rpc;
    this.folder = folder;
    file = folder.path().resolve("checkpoint");
    room = new ReservedFile(file);
    drops = new DropNotes(rpc, folder);
    rpc.serveUpload(SAVE, this::keepInTurn);
    rpc.serve(READ, this::read);
  }

  /**
   * Sets room aside for the next checkpoint, without which full disks could free no files. It also
   * tries again to read one that has failed.
   */
  void reserveRoom() {
    if (folder.stores() && folder.disk().fault() == null) {
      drops.reserve();
      room.reserve();
      if (failedLooks.get() > 0) {
        lookAgain();
      }
    }
  }

  private void lookAgain() {
    try {
      var _ = stored(WithoutState.class);
    } catch (Failure e) {
      if (!DiskMonitor.lacksDescriptors(e.getMessage())) {
        failedLooks.updateAndGet(looks -> looks > 0 ? looks + 1 : 0);
      }
    }
  }

  /** The leader's step. It needs as many copies as a file has. */
  void saveIfDue(Leadership term, long generation, List<Peer> peers) {
    if (!term.read(state -> schedule.isDue(state, clock.getAsLong()))) {
      return;
    }
    record Taken(long compactions, long releases, Checkpoint position, FrozenState state) {}
    Taken taken =
        term.read(
            state -> {
              FileRetention retention = state.files().retention();
              Checkpoint position =
                  new Checkpoint(generation, retention.checkpointProgress(), new byte[0]);
              return new Taken(
                  retention.compactions(),
                  retention.held().releases(),
                  position,
                  new FrozenState(state, _ -> {}));
            });
    byte[] bytes = RaftSnapshot.file(Voters.NONE, () -> taken.position().encodeWith(taken.state()));
    int copies = term.read(state -> state.files().locations().requiredCopies());
    // The last holders come first, because an old log may not know of newer members.
    List<String> last = term.read(state -> state.files().retention().checkpointHolders());
    List<Peer> order = new ArrayList<>(Peer.storage(peers));
    order.sort(
        Comparator.comparing((Peer peer) -> !last.contains(peer.member().id()))
            .thenComparing(Peer::voter));
    DurabilityPolicy policy = new DurabilityPolicy(copies - 1, peers);
    Sent sent = send(taken.position(), bytes, order, policy);
    List<String> holders = sent.holders();
    if (!policy.isDurable(holders)) {
      // A new leader may not have heard from the voters that elected it yet.
      boolean allHaveIt =
          !holders.isEmpty()
              && holders.size() == order.stream().filter(Checkpoints::takes).count()
              && 2 * order.stream().filter(it -> it.voter() && it.up()).count()
                  > order.stream().filter(Peer::voter).count();
      if (term.read(state -> state.files().held().hasDropped())
          && (allHaveIt
              || (sent.metFullDisk()
                  && drops.save(
                      term,
                      generation,
                      order.stream().filter(Checkpoints::takes).toList(),
                      holders,
                      policy)))) {
        Threads.get(term.propose(new FreeDroppedFiles(taken.releases())));
      }
      throw Failure.notNow("too few nodes took a checkpoint, so garbage is kept for now");
    }
    Threads.get(term.propose(new MarkCheckpoint(taken.compactions(), holders, taken.releases())));
  }

  /** Goes through the nodes until enough that do not vote have it, and no zone has all copies. */
  private Sent send(Checkpoint position, byte[] bytes, List<Peer> order, DurabilityPolicy policy) {
    List<String> holders = new ArrayList<>();
    int withoutVote = 0;
    boolean metFullDisk = false;
    for (Peer peer : order) {
      String id = peer.member().id();
      boolean wanted =
          withoutVote < policy.copies()
              || (!policy.isDurable(holders) && policy.helps(id, holders));
      if (takes(peer) && wanted) {
        try {
          if (send(peer, position, bytes)) {
            holders.add(id);
            withoutVote += peer.voter() ? 0 : 1;
          }
        } catch (Failure e) {
          metFullDisk |= e.kind() == Failure.Kind.DISK_FULL;
          LOG.debug("{} took no checkpoint: {}", peer.member().name(), e.getMessage());
        }
      }
    }
    return new Sent(holders, metFullDisk);
  }

  private static boolean takes(Peer peer) {
    return peer.up() && !peer.draining();
  }

  private boolean send(Peer peer, Checkpoint position, byte[] bytes) {
    Save save = new Save(folder.hello(), peer.member().id(), position);
    return rpc.upload(peer.member().address(), SAVE, save, ByteBuffer.wrap(bytes), TIMEOUT);
  }

  /**
   * The state of a log, or a later one from these nodes or from the members that either names.
   *
   * <p>It fails if a node that is up cannot tell, as that one may have the latest.
   *
   * @param related whether a node runs at an address, and shares the log's history
   */
  byte[] latest(
      long generation, byte[] logged, Collection<String> addresses, Predicate<String> related) {
    Outline outline = Outline.of(logged);
    Checkpoint best = new Checkpoint(generation, outline.progress(), logged);
    Set<String> asked = new HashSet<>();
    Set<String> next = new HashSet<>(addresses);
    while (true) {
      next.addAll(outline.members());
      next.removeAll(asked);
      asked.addAll(next);
      Threads.Poll<String, Checkpoint> poll =
          Threads.poll(next, address -> related.test(address) ? fetch(address) : Checkpoint.NONE);
      if (!poll.failures().isEmpty()) {
        throw LogSearch.leftOut(
            poll.failures().entrySet().stream()
                .map(
                    it ->
                        "the node at %s may have a later checkpoint: %s"
                            .formatted(it.getKey(), it.getValue().getMessage()))
                .toList());
      }
      Checkpoint found =
          poll.answers().values().stream().max(Checkpoint.PROGRESS).orElse(Checkpoint.NONE);
      if (Checkpoint.PROGRESS.compare(found, best) <= 0) {
        return best.state;
      }
      LOG.warn("a checkpoint is newer than the log, so the cluster starts from it");
      best = found;
      outline = Outline.of(best.state);
    }
  }

  /** The second try gets longer, as a large state may be slow to read. */
  private Checkpoint fetch(String address) {
    try {
      return rpc.call(address, READ, folder.hello(), TIMEOUT);
    } catch (Failure _) {
      return rpc.call(address, READ, folder.hello(), TIMEOUT.multipliedBy(4));
    }
  }

  boolean keepInTurn(Save save, InputStream body) throws IOException {
    try (var held = turn.take(TIMEOUT, "the node is taking another checkpoint")) {
      return keep(save, held.from(body));
    }
  }

  /** A deposed leader's late copy must not replace a newer one. */
  private boolean keep(Save save, InputStream body) throws IOException {
    folder.check(save.hello(), CALLER);
    Checkpoint known = position();
    if (!save.node().equals(folder.nodeId())) {
      return false;
    }
    if (Checkpoint.PROGRESS.compare(save.position(), known) > 0) {
      try {
        room.replace(body);
        failedLooks.set(0);
      } catch (IOException e) {
        if (DiskSpace.ranOut(e)) {
          throw new Failure(Failure.Kind.DISK_FULL, "no room for a checkpoint", e);
        }
        throw e;
      }
    }
    return true;
  }

  private Checkpoint read(Hello caller) {
    folder.check(caller, CALLER);
    return stored(Checkpoint.class).orElse(Checkpoint.NONE);
  }

  /** The file's place in history, without its state. One that can never be read has none. */
  private Checkpoint position() {
    try {
      return stored(WithoutState.class)
          .map(it -> new Checkpoint(it.generation(), it.compactions(), new byte[0]))
          .orElse(Checkpoint.NONE);
    } catch (Failure unread) {
      if (failedLooks.get() < LASTING) {
        throw unread;
      }
      return Checkpoint.NONE;
    }
  }

  /** A missing or damaged file counts as none, since other nodes have the same. */
  private <T> Optional<T> stored(Class<T> type) {
    Optional<T> found = Optional.empty();
    try {
      try {
        found = Optional.of(RaftSnapshot.read(file).state().decode(type));
      } catch (NoSuchFileException _) {
        folder.requirePresent();
      } catch (CorruptedFileException e) {
        LOG.warn("this node's checkpoint is damaged: {}", e.getMessage());
      }
      failedLooks.set(0);
      return found;
    } catch (IOException e) {
      failedLooks.compareAndSet(0, 1);
      String message = "%s cannot be read just now: %s".formatted(file, e);
      LOG.warn("{}", message);
      throw new Failure(Failure.Kind.NOT_NOW, message, e);
    }
  }
}
