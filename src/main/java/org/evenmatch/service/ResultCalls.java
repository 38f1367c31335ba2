package org.evenmatch.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.PairScan;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/** Decodes files on the nodes that hold them, or here if none of those answers. */
public final class ResultCalls implements FileWork.Runner {
  record Reply(byte[] answer) implements Packed {
    static Reply to(FileWork<?> work, FileSource files) {
      return new Reply(Wire.encode(work.run(files)));
    }

    <A extends Packed> A open(FileWork<A> work) {
      return Wire.decode(answer, work.answerType());
    }
  }

  record Audit(FileRef file, int sampleSize, long seed) {}

  private static final Operation<Audit, FileAudit> AUDIT =
      new Operation<>("result.audit", Audit.class, FileAudit.class);

  @SuppressWarnings("rawtypes")
  private static final Operation<FileWork, Reply> WORK =
      new Operation<>("file.work", FileWork.class, Reply.class);

  /** After so long, a second holder is asked too: for a look-up, and for a whole file's pairs. */
  private static final Duration SHORT_PATIENCE = Duration.ofMillis(250);

  private static final Duration LONG_PATIENCE = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_AT_ONCE = 512;

  private final Cluster cluster;
  private final Rpc rpc;
  private final FileSource files;
  private final Holders holders = new Holders();
  private final Semaphore decoding;

  public ResultCalls(Cluster cluster, Rpc rpc, FileSource files) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.files = files;
    this.decoding = new Semaphore(cluster.self().member().threads() + 1, true);
    rpc.serve(WORK, this::workHere);
    rpc.serve(AUDIT, this::auditHere);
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
  public <A extends Packed> A run(FileWork<A> work) {
    return run(work, SHORT_PATIENCE);
  }

  PairScan.Answer scan(String yaml, PairScan scan) {
    return run(new ScanWork(yaml, scan), scan.records().isEmpty() ? LONG_PATIENCE : SHORT_PATIENCE);
  }

  private <A extends Packed> A run(FileWork<A> work, Duration patience) {
    return atHolder(work.file(), patience, WORK, work, this::workHere).open(work);
  }

  FileAudit audit(FileRef file, int sampleSize, long seed) {
    return atHolder(file, LONG_PATIENCE, AUDIT, new Audit(file, sampleSize, seed), this::auditHere);
  }

  private <Q, A> A atHolder(
      FileRef file, Duration patience, Operation<Q, A> operation, Q request, Function<Q, A> here) {
    String self = cluster.self().member().id();
    return holders.ask(
        file.holders().stream()
            .filter(holder -> cluster.peer(holder).filter(Cluster.Peer::up).isPresent())
            .toList(),
        patience,
        holder ->
            holder.equals(self)
                ? here.apply(request)
                : rpc.call(address(holder), operation, request, TIMEOUT),
        () -> here.apply(request));
  }

  private String address(String holder) {
    return cluster
        .peer(holder)
        .orElseThrow(() -> Failure.notNow("a holder has left the cluster"))
        .member()
        .address();
  }

  private Reply workHere(FileWork<?> work) {
    return limited(() -> Reply.to(work, files));
  }

  private FileAudit auditHere(Audit request) {
    return limited(() -> FileAudit.of(files, request.file(), request.sampleSize(), request.seed()));
  }

  private <A> A limited(Supplier<A> work) {
    Waits.acquire(decoding, 1);
    try {
      return work.get();
    } finally {
      decoding.release();
    }
  }
}
