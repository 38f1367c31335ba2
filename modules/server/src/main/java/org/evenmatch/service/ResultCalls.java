package org.evenmatch.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.membership.Cluster;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.PairScans;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.HedgedCaller;
import org.evenmatch.store.HedgedCaller.Deadline;

/** Decodes files on the nodes that hold them, or here if none of those answers. */
public final class ResultCalls implements FileWork.Runner {
  record Reply(byte[] answer) implements Packed {
    static Reply to(FileWork<?> work, FileSource files, ValueCache cache) {
      return new Reply(Wire.encode(work.run(files, cache)));
    }

    <A extends Packed> A open(FileWork<A> work) {
      return Wire.decode(answer, work.answerType());
    }
  }

  @SuppressWarnings("rawtypes")
  private static final Operation<FileWork, Reply> WORK =
      new Operation<>("file.work", FileWork.class, Reply.class).viaRelays();

  @SuppressWarnings("rawtypes")
  private static final Operation<FileWork, Reply> LOOK_UPS = WORK.viaShortcuts();

  /**
   * After so long at the latest, a second holder is asked too: for a look-up, and for longer work.
   */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(250);

  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_AT_ONCE = 512;
  private static final int SPARE_VOTERS_FROM = 50;

  private final Cluster cluster;
  private final Rpc rpc;
  private final FileSource files;
  private final ValueCache cache;
  private final HedgedCaller holders = new HedgedCaller();
  private final BundledLookUps lookUps;
  private final Semaphore decoding;

  /** Look-ups have turns of their own, so that they wait for no export. */
  private final Semaphore lookingUp;

  public ResultCalls(Cluster cluster, Rpc rpc, FileSource files, ValueCache cache) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.files = files;
    this.cache = cache;
    this.decoding = new Semaphore(cluster.self().member().threads() + 1, true);
    this.lookingUp = new Semaphore(cluster.self().member().threads() + 1, true);
    this.lookUps =
        new BundledLookUps(cluster.self().member().id(), holders, SHORT_TIMEOUT, new Holders());
    rpc.serve(WORK, this::workHere);
  }

  /** Files in a fixed, mixed order. In the manifest, neighbours are mostly on the same node. */
  static <T> List<T> scattered(List<T> parts) {
    List<T> mixed = new ArrayList<>(parts);
    Collections.shuffle(mixed, new Random(0));
    return mixed;
  }

  @Override
  public int atOnce() {
    return Math.min(
        MAX_AT_ONCE, 2 * cluster.peers().stream().mapToInt(peer -> peer.member().threads()).sum());
  }

  @Override
  public ValueCache cache() {
    return cache;
  }

  @Override
  public <A extends Packed> A run(FileWork<A> work) {
    return run(work, new Deadline(work.isLookUp() ? work.getClass() : null, 1, SHORT_TIMEOUT));
  }

  /** Those whose file is here run on this thread, and the others in as few calls as may be. */
  @Override
  public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
    return lookUps.runAll(works);
  }

  /** Runs the scans of one job's result. */
  PairScans.Runner scanner(String yaml) {
    return new PairScans.Runner() {
      @Override
      public PairScan.Answer run(PairScan scan) {
        return ResultCalls.this.run(new ScanWork(yaml, scan), timeout(scan));
      }

      @Override
      public List<PairScan.Answer> runAll(List<PairScan> scans, List<String> nodes) {
        return ResultCalls.this
            .run(new ScanWork.Several(yaml, scans, nodes), timeout(scans.getFirst()))
            .each();
      }
    };
  }

  private static Deadline timeout(PairScan scan) {
    return Deadline.fixed(scan.records() == null ? LONG_TIMEOUT : SHORT_TIMEOUT);
  }

  /** Runs work that reads whole files, and so is not late as soon. */
  <A extends Packed> A runLong(FileWork<A> work) {
    return run(work, Deadline.fixed(LONG_TIMEOUT));
  }

  /** Runs all work but short look-ups as {@link #runLong} does. */
  FileWork.Runner forWholeFiles() {
    return new FileWork.Runner() {
      @Override
      public <A extends Packed> A run(FileWork<A> work) {
        return runLong(work);
      }

      @Override
      public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
        return ResultCalls.this.runAll(works);
      }

      @Override
      public ValueCache cache() {
        return cache;
      }

      @Override
      public int atOnce() {
        return ResultCalls.this.atOnce();
      }
    };
  }

  private <A extends Packed> A run(FileWork<A> work, Deadline timeout) {
    String self = cluster.self().member().id();
    return holders
        .ask(
            idsOf(bestHolders(work, Set.of())),
            work.isSticky(),
            timeout,
            holder ->
                holder.equals(self)
                    ? workHere(work)
                    : rpc.call(address(holder), WORK, work, TIMEOUT),
            () -> workHere(work))
        .open(work);
  }

  /**
   * A stage's look-ups wait for the slowest of many holders, and the leader is a large cluster's
   * busiest node. So a voter is asked there only if no other holder is left, or another is late.
   */
  static List<Cluster.Peer> sparingVoters(List<Cluster.Peer> holders, String self, int members) {
    if (members < SPARE_VOTERS_FROM) {
      return holders;
    }
    List<Cluster.Peer> others =
        holders.stream().filter(it -> !it.voter() || it.member().id().equals(self)).toList();
    return others.isEmpty() ? holders : others;
  }

  private List<Cluster.Peer> bestHolders(FileWork<?> work, Set<String> tried) {
    return Cluster.Peer.best(
        work.file().holders().stream()
            .filter(holder -> !tried.contains(holder))
            .flatMap(holder -> cluster.peer(holder).stream())
            .toList());
  }

  private static List<String> idsOf(List<Cluster.Peer> peers) {
    return peers.stream().map(peer -> peer.member().id()).toList();
  }

  private String address(String holder) {
    return cluster
        .peer(holder)
        .orElseThrow(() -> Failure.notNow("a holder has left the cluster"))
        .member()
        .address();
  }

  private Reply workHere(FileWork<?> work) {
    Semaphore turns = work.isLookUp() ? lookingUp : decoding;
    Waits.acquire(turns, 1);
    try {
      return Reply.to(work, files, cache);
    } catch (OutOfMemoryError _) {
      // Work on a file changes nothing, so the node can carry on.
      throw Failure.notNow("a node has no memory to spare for reading " + work.file().name());
    } finally {
      turns.release();
    }
  }

  private final class Holders implements BundledLookUps.Nodes {
    @Override
    public List<String> holders(FileWork<?> work, Set<String> tried) {
      String self = cluster.self().member().id();
      return idsOf(sparingVoters(bestHolders(work, tried), self, cluster.peers().size()));
    }

    @Override
    public boolean isNear(String holder) {
      return cluster
          .peer(holder)
          .filter(it -> rpc.relaysTo(it.member().address()).isEmpty())
          .isPresent();
    }

    @Override
    public <A extends Packed> A runHere(FileWork<A> work) {
      return work.run(files, cache);
    }

    @Override
    public WorkBundle.Replies call(String holder, WorkBundle bundle) {
      return rpc.call(address(holder), LOOK_UPS, bundle, TIMEOUT).open(bundle);
    }
  }
}
