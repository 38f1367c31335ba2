package org.evenmatch.store;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** Writes new files to all their nodes at once, going on to others when one fails or lags. */
final class ReplicaWriter {
  /** How many more nodes than copies are tried before a save is refused. */
  static final int SPARE_TARGETS = 12;

  private static final Duration IDLE = Duration.ofSeconds(30);
  private static final Duration IDLE_IF_DOWN = Duration.ofSeconds(2);
  static final Duration SHORTEST_HEDGE = Duration.ofMillis(50);

  /** How often a save that waits looks at the leader's verdicts. */
  private static final long GLANCE_NANOS = 100_000_000;

  private record Outcome(String node, @Nullable Failure problem, long nanos) {}

  private final StoreNodes nodes;
  private final Rpc rpc;
  private final ReplicaDisk disk;
  private final Executor threads;
  private final String prefix = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private final HedgeDelay hedges;
  private final AtomicLong saved = new AtomicLong();
  private final Spreader spreader = new Spreader(prefix.hashCode());

  ReplicaWriter(
      StoreNodes nodes, Rpc rpc, ReplicaDisk disk, Executor threads, Duration shortestHedge) {
    hedges = new HedgeDelay(shortestHedge);
    this.nodes = nodes;
    this.rpc = rpc;
    this.disk = disk;
    this.threads = threads;
  }

  /**
   * Saves with the first copy on this node or, if {@code spreading} or this node takes no files, on
   * each node in turn.
   */
  FileRef save(String owner, byte[] content, int length, boolean spreading) {
    long number = saved.incrementAndGet();
    String name = FileNames.of(owner, prefix + "-" + Long.toString(number, Character.MAX_RADIX));
    Spreader.Choice set =
        spreading || !nodes.takesFiles(nodes.self())
            ? spreader.next(nodes.copysets(), nodes.takers(), nodes.copies(), length)
            : new Spreader.Choice(nodes.self(), (int) number);
    Save save = new Save(name, content, length, set.start(), set.ring(), spreading);
    return new FileRef(name, length, save.run());
  }

  FileRef saveAs(String name, byte[] content) {
    Spreader.Choice set =
        spreader.next(nodes.copysets(), nodes.takers(), nodes.copies(), content.length);
    return new FileRef(
        name,
        content.length,
        new Save(name, content, content.length, set.start(), set.ring(), true).run());
  }

  /** One file's way to its nodes. */
  private final class Save {
    private final String name;
    private final byte[] content;
    private final int size;
    private final byte[] checksums;
    private final String start;
    private final int ring;
    private final Operation<StoreOperations.Put, Rpc.Nothing> operation;
    private final DurabilityPolicy policy = nodes.policy();
    private final CompletionService<Outcome> outcomes = new ExecutorCompletionService<>(threads);
    private final Map<String, Future<Outcome>> tried = new LinkedHashMap<>();
    private final Map<String, Failure> problems = new LinkedHashMap<>();
    private final Set<String> stored = new HashSet<>();
    private final Set<String> lagging = new HashSet<>();

    /** The nodes that have the file or are expected to have it soon. */
    private final List<String> chosen = new ArrayList<>();

    Save(String name, byte[] content, int size, String start, int ring, boolean spreading) {
      this.name = name;
      this.content = content;
      this.size = size;
      this.checksums = new FileFormat(name, size).checksums(content);
      this.start = start;
      this.ring = ring;
      this.operation = spreading ? StoreOperations.PUT.viaRelays() : StoreOperations.PUT;
    }

    List<String> run() {
      long begun = System.nanoTime();
      long early = hedges.early(size);
      long late = HedgeDelay.late(size);
      long quietSince = begun;
      try {
        while (!policy.isDurable(stored)) {
          addTargets();
          if (tried.size() == stored.size() + problems.size()) {
            throw nodes.tooFewCopies(stored, problems);
          }
          // Until one copy is stored, the delay may be this node's own.
          boolean soon = early < late && !stored.isEmpty();
          long left = quietSince + (soon ? early : late) - System.nanoTime();
          Future<Outcome> done = outcomes.poll(Math.min(left, GLANCE_NANOS), TimeUnit.NANOSECONDS);
          if (done != null) {
            note(done.get());
          } else if (left > GLANCE_NANOS) {
            giveUpOnUnfit();
            continue;
          } else if (!soon) {
            giveUpOnOne(_ -> true);
            late *= 2;
            early = late;
          } else if (hasTrustedSpare() && hedges.allowsEarly()) {
            giveUpOnOne(_ -> true);
          } else {
            early = late;
            continue;
          }
          quietSince = System.nanoTime();
        }
        lagging.stream()
            .filter(node -> !stored.contains(node) && !problems.containsKey(node))
            .forEach(node -> nodes.doubts().overtaken(node, System.nanoTime() - begun));
        return tried.keySet().stream().filter(stored::contains).toList();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } catch (ExecutionException e) {
        throw new Failure(Failure.Kind.INTERNAL, "cannot store a file: " + e.getCause(), e);
      } finally {
        // A straggler may still read the reused array, but then fails its checksums.
        // To interrupt a thread is to wait for its call to the disk, which may never return.
        tried.values().stream()
            .filter(attempt -> !attempt.isDone())
            .forEach(attempt -> Thread.startVirtualThread(() -> attempt.cancel(true)));
      }
    }

    private void addTargets() {
      while (!policy.isDurable(chosen) && tried.size() < policy.copies() + SPARE_TARGETS) {
        String node = nodes.next(start, ring, chosen, tried.keySet()).orElse(null);
        if (node == null) {
          return;
        }
        chosen.add(node);
        tried.put(node, outcomes.submit(() -> send(node)));
      }
    }

    private boolean hasTrustedSpare() {
      return nodes.next(start, ring, stored, tried.keySet()).filter(nodes::isTrusted).isPresent();
    }

    /** A node that has since been called down or slow gets no more time, if another is at hand. */
    private void giveUpOnUnfit() {
      if (hasTrustedSpare()) {
        giveUpOnOne(node -> !nodes.isUp(node) || nodes.isAvoided(node));
      }
    }

    /** One at a time, because when all are slow the cause is load, which more copies make worse. */
    private void giveUpOnOne(Predicate<String> which) {
      for (String node : chosen.reversed()) {
        if (!stored.contains(node) && which.test(node)) {
          chosen.remove(node);
          lagging.add(node);
          return;
        }
      }
    }

    private void note(Outcome outcome) {
      chosen.remove(outcome.node());
      if (outcome.problem() == null) {
        stored.add(outcome.node());
        chosen.add(outcome.node());
        hedges.took(outcome.nanos(), size);
        if (!lagging.contains(outcome.node())) {
          nodes.doubts().kept(outcome.node());
        }
      } else {
        problems.put(outcome.node(), outcome.problem());
        nodes.doubt(outcome.node());
      }
    }

    private Outcome send(String node) {
      long begun = System.nanoTime();
      try {
        if (node.equals(nodes.self())) {
          InputStream bytes = new ByteArrayInputStream(content, 0, size);
          disk.write(name, size, checksums, bytes);
        } else {
          ByteBuffer body = ByteBuffer.wrap(content, 0, size);
          Duration idle = nodes.isUp(node) ? IDLE : IDLE_IF_DOWN;
          StoreOperations.Put put = new StoreOperations.Put(node, name, size, checksums);
          rpc.upload(nodes.address(node), operation, put, body, idle);
        }
        return new Outcome(node, null, System.nanoTime() - begun);
      } catch (Failure e) {
        return new Outcome(node, e, 0);
      }
    }
  }
}
