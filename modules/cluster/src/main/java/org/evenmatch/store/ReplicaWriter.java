package org.evenmatch.store;

import java.io.ByteArrayInputStream;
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
import java.util.function.Consumer;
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
  private final HedgeDelay bundleHedges;
  private final AtomicLong saved = new AtomicLong();
  private final Spreader spreader = new Spreader(prefix.hashCode());

  ReplicaWriter(
      StoreNodes nodes, Rpc rpc, ReplicaDisk disk, Executor threads, Duration shortestHedge) {
    hedges = new HedgeDelay(shortestHedge);
    bundleHedges = new HedgeDelay(shortestHedge);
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
    return save(name, content, length, set, spreading);
  }

  FileRef saveAs(String name, byte[] content) {
    Spreader.Choice set =
        spreader.next(nodes.copysets(), nodes.takers(), nodes.copies(), content.length);
    return save(name, content, content.length, set, true);
  }

  private FileRef save(
      String name, byte[] content, int size, Spreader.Choice set, boolean spreading) {
    byte[] checksums = new FileFormat(name, size).checksums(content);
    var operation = spreading ? StoreOperations.PUT.viaRelays() : StoreOperations.PUT;
    Consumer<String> send =
        node -> {
          if (node.equals(nodes.self())) {
            disk.write(name, size, checksums, new ByteArrayInputStream(content, 0, size));
          } else {
            StoreOperations.Put put = new StoreOperations.Put(node, name, size, checksums);
            upload(node, operation, put, ByteBuffer.wrap(content, 0, size));
          }
        };
    return new FileRef(
        name, size, new Save(send, size, set, List.of(), hedges).run(HedgeDelay.late(size)));
  }

  /**
   * Sends a bundle of so many bytes to the {@code first} nodes, and on to others as for one file. A
   * round waits for it, so it never gives a node more than half of a file's time.
   *
   * @return the nodes that have stored it
   */
  List<String> saveBundle(
      Consumer<String> send, int size, Spreader.Choice set, List<String> first) {
    return new Save(send, size, set, first, bundleHedges).run(HedgeDelay.late(size) / 2);
  }

  <Q> void upload(String node, Operation<Q, Rpc.Nothing> operation, Q request, ByteBuffer body) {
    rpc.upload(
        nodes.address(node), operation, request, body, nodes.isUp(node) ? IDLE : IDLE_IF_DOWN);
  }

  /** The way of one file or bundle to its nodes. */
  private final class Save {
    private final Consumer<String> sender;
    private final int size;
    private final String start;
    private final int ring;
    private final List<String> first;
    private final HedgeDelay hedges;
    private final DurabilityPolicy policy = nodes.policy();
    private final CompletionService<Outcome> outcomes = new ExecutorCompletionService<>(threads);
    private final Map<String, Future<Outcome>> tried = new LinkedHashMap<>();
    private final Map<String, Failure> problems = new LinkedHashMap<>();
    private final Set<String> stored = new HashSet<>();
    private final Set<String> storedWhileUp = new HashSet<>();
    private final Set<String> lagging = new HashSet<>();

    /** The nodes that have the file or are expected to have it soon. */
    private final List<String> chosen = new ArrayList<>();

    Save(
        Consumer<String> sender,
        int size,
        Spreader.Choice set,
        List<String> first,
        HedgeDelay hedges) {
      this.sender = sender;
      this.size = size;
      this.start = set.start();
      this.ring = set.ring();
      this.first = first;
      this.hedges = hedges;
    }

    /** A node that is silent for so many nanoseconds is left, whatever the ration of hedges. */
    List<String> run(long longest) {
      long begun = System.nanoTime();
      long early = hedges.early(size);
      long late = longest;
      long quietSince = begun;
      try {
        first.forEach(this::add);
        while (!isDurable()) {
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

    /** A node that has gone down since it stored the file no longer counts. */
    private boolean isDurable() {
      for (String node : List.copyOf(storedWhileUp)) {
        if (!nodes.isUp(node)) {
          storedWhileUp.remove(node);
          stored.remove(node);
          note(new Outcome(node, Failure.notNow("it has gone down"), 0));
        }
      }
      return policy.isDurable(stored);
    }

    private void addTargets() {
      while (!policy.isDurable(chosen) && tried.size() < policy.copies() + SPARE_TARGETS) {
        String node = nodes.next(start, ring, chosen, tried.keySet()).orElse(null);
        if (node == null) {
          return;
        }
        add(node);
      }
    }

    private void add(String node) {
      chosen.add(node);
      tried.put(node, outcomes.submit(() -> send(node)));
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
        if (nodes.isUp(outcome.node())) {
          storedWhileUp.add(outcome.node());
        }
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
        sender.accept(node);
        return new Outcome(node, null, System.nanoTime() - begun);
      } catch (Failure e) {
        return new Outcome(node, e, 0);
      }
    }
  }
}
