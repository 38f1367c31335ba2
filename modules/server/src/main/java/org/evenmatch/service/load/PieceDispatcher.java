package org.evenmatch.service.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.dataset.write.StoredChunk;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.Copysets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/**
 * Gives each piece of one load to the next free reader: on this node, or once the load proves
 * large, on a few idle nodes of its copysets. One that fails costs only the time to read its pieces
 * again.
 *
 * <p>Only this node knows the rows that a dump can reuse, and sending a piece costs more than
 * finding them. So the others get no piece while such rows are being found.
 */
final class PieceDispatcher implements PieceReaders, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PieceDispatcher.class);

  /** The node that takes the bytes in cannot feed more. */
  private static final int HELPERS = 4;

  private static final int FIRST_ASKED_AT = 1;

  /**
   * A node of one thread gains least, so it waits until nodes whose clients started with its own
   * are busy.
   */
  private static final int FIRST_ASKED_BY_ONE_THREAD = 8;

  private static final int ASKED_EVERY = 32;

  /** A node that has had no load of its own for so long will probably get none soon. */
  private static final Duration IDLE = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT_PER_MEBIBYTE = Duration.ofMillis(500);

  private final Cluster cluster;
  private final Rpc rpc;
  private final PieceService local;
  private final String upload;
  private final Consumer<StoredChunk> kept;
  private final KnownRecords known;
  private final Member self;
  private final MemoryBudget.Reservation readAhead;
  private final ExecutorService threads = ComputeThreads.executor();
  private final long begun = System.nanoTime();

  /** Each node, once for every further piece that it would take now. */
  private final BlockingQueue<Member> free = new LinkedBlockingQueue<>();

  /** What was taken out of {@link #free} while rows were being reused. */
  private final BlockingQueue<Member> resting = new LinkedBlockingQueue<>();

  private final Map<Member, Integer> offers = new ConcurrentHashMap<>();

  /** Those that helped, and then failed. One that got loads of its own is asked again. */
  private final Set<Member> failed = ConcurrentHashMap.newKeySet();

  private int started;

  PieceDispatcher(
      Cluster cluster,
      Rpc rpc,
      PieceService local,
      String upload,
      Consumer<StoredChunk> kept,
      KnownRecords known) {
    this.known = known;
    this.cluster = cluster;
    this.rpc = rpc;
    this.local = local;
    this.upload = upload;
    this.kept = kept;
    self = cluster.self().member();
    readAhead = local.budget().open(MemoryUse.READ_AHEAD);
    enlist(self, local.atOnce());
  }

  @Override
  public long pieceMemory() {
    return memoryShare() / 2;
  }

  @Override
  public int window(long bytesEach) {
    int readers = offers.values().stream().mapToInt(Integer::intValue).sum();
    return PieceReaders.window(memoryShare(), bytesEach, readers);
  }

  @Override
  public Future<Optional<Read>> start(Piece piece, ByteBuffer bytes) {
    if (!isReusing()) {
      resting.drainTo(free);
      if (++started % ASKED_EVERY
          == (self.threads() == 1 ? FIRST_ASKED_BY_ONE_THREAD : FIRST_ASKED_AT)) {
        neighbours().forEach(node -> threads.execute(() -> ask(node)));
      }
    }
    PieceService.Request request =
        new PieceService.Request(upload, piece, known.rowFinder() != null);
    return threads.submit(() -> read(request, bytes).piece().asRead(kept));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    readAhead.close();
  }

  private boolean isReusing() {
    return known instanceof ReusableRows rows && rows.isFinding();
  }

  private long memoryShare() {
    long all = local.budget().quota(MemoryUse.READ_AHEAD).limit();
    return readAhead.resize(0, all / Math.max(1, local.ownLoads()));
  }

  /** Nodes to which this one sends copies anyway, and which have the memory for its pieces. */
  private List<Member> neighbours() {
    List<Cluster.Peer> peers = cluster.peers();
    Copysets rings = new Copysets(peers.stream().map(Cluster.Peer::member).toList());
    List<String> chosen = new ArrayList<>(List.of(self.id()));
    for (int ring = 0; ring < HELPERS; ring++) {
      rings.next(self.id(), ring, chosen, this::isUsable).ifPresent(chosen::add);
    }
    return peers.stream()
        .map(Cluster.Peer::member)
        .filter(node -> chosen.contains(node.id()) && 5 * node.memory() >= 4 * self.memory())
        .filter(node -> !offers.containsKey(node) && !failed.contains(node))
        .toList();
  }

  private boolean isUsable(String node) {
    return cluster
        .peer(node)
        .filter(peer -> peer.up() && !peer.draining() && !peer.avoided())
        .isPresent();
  }

  private void ask(Member node) {
    try {
      long idle = Math.min(System.nanoTime() - begun, IDLE.toNanos());
      enlist(node, rpc.call(node.address(), PieceService.OFFER, idle, TIMEOUT));
    } catch (Failure failure) {
      LOG.debug("{} does not help with {}", node.name(), upload, failure);
    }
  }

  private void enlist(Member node, int offer) {
    if (offer > 0 && offers.putIfAbsent(node, offer) == null) {
      free.removeIf(node::equals);
      resting.removeIf(node::equals);
      free.addAll(Collections.nCopies(offer, node));
    }
  }

  private PieceService.Answer read(PieceService.Request request, ByteBuffer bytes)
      throws InterruptedException {
    while (true) {
      Member node = free.take();
      if (!offers.containsKey(node)) {
        continue;
      }
      if (!node.equals(self) && isReusing()) {
        resting.add(node);
        continue;
      }
      try {
        if (node.equals(self)) {
          return local.read(request, new ByteBufferBackedInputStream(bytes.slice()), known);
        }
        PieceService.Answer answer = send(node, request, bytes);
        if (answer != null) {
          return answer;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        free.add(node);
      }
    }
  }

  private PieceService.@Nullable Answer send(
      Member node, PieceService.Request request, ByteBuffer bytes) {
    PieceService.Answer answer = null;
    try {
      Duration idle = TIMEOUT.plus(TIMEOUT_PER_MEBIBYTE.multipliedBy(bytes.remaining() >> 20));
      answer = rpc.upload(node.address(), PieceService.READ, request, bytes, idle);
    } catch (Failure failure) {
      Waits.checkInterrupt();
      LOG.debug("{} stops helping with {}", node.name(), upload, failure);
    }
    if (answer == null) {
      failed.add(node);
    }
    if (answer == null || answer.offer() == 0) {
      offers.remove(node);
    }
    return answer;
  }
}
