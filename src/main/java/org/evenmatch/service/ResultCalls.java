package org.evenmatch.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.result.FileAudit;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairScan;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/** Decodes result files on the nodes that hold them, or here if none of those answers. */
public final class ResultCalls {
  record Scan(String yaml, PairScan scan) {}

  record Audit(FileRef file, int sampleSize, long seed) {}

  private record Model(String yaml, Outcomes outcomes) {}

  private static final Operation<Scan, PairScan.Answer> SCAN =
      new Operation<>("result.scan", Scan.class, PairScan.Answer.class);
  private static final Operation<Audit, FileAudit> AUDIT =
      new Operation<>("result.audit", Audit.class, FileAudit.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_AT_ONCE = 512;

  private final Cluster cluster;
  private final Rpc rpc;
  private final FileSource files;
  private final Semaphore decoding;
  private volatile @Nullable Model lastModel;

  public ResultCalls(Cluster cluster, Rpc rpc, FileSource files) {
    this.cluster = cluster;
    this.rpc = rpc;
    this.files = files;
    this.decoding = new Semaphore(cluster.self().member().threads() + 1, true);
    rpc.serve(SCAN, this::scanHere);
    rpc.serve(AUDIT, this::auditHere);
  }

  /** Files in a fixed, mixed order. In the manifest, neighbours are mostly on the same node. */
  static List<Manifest.Part> scattered(List<Manifest.Part> parts) {
    List<Manifest.Part> mixed = new ArrayList<>(parts);
    Collections.shuffle(mixed, new Random(0));
    return mixed;
  }

  /** How many calls keep the cluster busy. */
  int atOnce() {
    return Math.min(
        MAX_AT_ONCE, 2 * cluster.peers().stream().mapToInt(peer -> peer.member().threads()).sum());
  }

  PairScan.Answer scan(String yaml, PairScan scan) {
    return atHolder(scan.file(), SCAN, new Scan(yaml, scan), this::scanHere);
  }

  FileAudit audit(FileRef file, int sampleSize, long seed) {
    return atHolder(file, AUDIT, new Audit(file, sampleSize, seed), this::auditHere);
  }

  private <Q, A> A atHolder(
      FileRef file, Operation<Q, A> operation, Q request, Function<Q, A> here) {
    for (String holder : file.holders()) {
      Optional<Cluster.Peer> peer = cluster.peer(holder).filter(Cluster.Peer::up);
      if (holder.equals(cluster.self().member().id())) {
        break;
      }
      try {
        if (peer.isPresent()) {
          return rpc.call(peer.get().member().address(), operation, request, TIMEOUT);
        }
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.NOT_NOW || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
      }
    }
    return here.apply(request);
  }

  private PairScan.Answer scanHere(Scan request) {
    Model model = lastModel;
    if (model == null || !model.yaml().equals(request.yaml())) {
      model = new Model(request.yaml(), new Outcomes(JobFile.parse(request.yaml()).model()));
      lastModel = model;
    }
    Outcomes outcomes = model.outcomes();
    return limited(() -> request.scan().run(files, outcomes));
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
