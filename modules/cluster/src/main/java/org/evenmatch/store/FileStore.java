package org.evenmatch.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.Parallel;
import org.evenmatch.durability.AssessSurvival;
import org.evenmatch.durability.Survival;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.LeadersMetadata;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.RecentTimes;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Vitals;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.reference.FindUnreferenced;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.store.ReplicaDisk.Condition;
import org.jspecify.annotations.Nullable;

/** One node's part of the replicated store, and its way to every other part. */
public final class FileStore implements LeaderFiles, AutoCloseable {
  private static final Duration ROLL_CHECK = Duration.ofMillis(200);

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("store").factory());
  private final ReplicaMaintenance maintenance = new ReplicaMaintenance();
  private final AwaitedFiles awaited = new AwaitedFiles();
  private final Cluster cluster;
  private final ReplicaDisk disk;
  private final StoreNodes nodes;
  private final FileLookup lookup;
  private final ReplicaReader reader;
  private final RangeCache shared;
  private final ReplicaWriter writer;
  private final ReplicaInspector inspector;
  private final ReplicationEnforcer enforcer;
  private final ReplicaManager replicas;
  private final Moments moments;
  private final AtomicReference<@Nullable Leadership> leadership = new AtomicReference<>();

  /** A store that caches nothing. */
  public FileStore(Path folder, Cluster cluster, Rpc rpc) {
    this(folder, cluster, rpc, noCache());
  }

  /** Serves the copies in a folder, and starts to look after them. */
  public FileStore(Path folder, Cluster cluster, Rpc rpc, MemoryBudget budget) {
    this(new ReplicaDisk(folder), cluster, rpc, budget, ReplicaWriter.SHORTEST_HEDGE);
    if (cluster.self().member().stores()) {
      maintenance.start(threads, cluster, disk, replicas);
      RecentTimes reads = cluster.vitals().reads();
      threads.execute(
          () -> Retry.repeat("read-probe", Vitals.PROBE_EVERY, () -> disk.probe(reads)));
    }
    cluster.whileLeading(
        "replication-monitor",
        term ->
            new ReplicationMonitor(cluster, nodes, rpc, enforcer::underWay, this::absent, awaited)
                .run(term));
    cluster.whileLeading("roll-calls", this::callRolls);
  }

  /** Serves the copies, with no background work and no early hedges of saves. */
  FileStore(ReplicaDisk disk, Cluster cluster, Rpc rpc) {
    this(disk, cluster, rpc, HedgeDelay.LONGEST);
  }

  FileStore(ReplicaDisk disk, Cluster cluster, Rpc rpc, Duration shortestHedge) {
    this(disk, cluster, rpc, noCache(), shortestHedge);
  }

  private FileStore(
      ReplicaDisk disk, Cluster cluster, Rpc rpc, MemoryBudget budget, Duration shortestHedge) {
    this.cluster = cluster;
    this.disk = disk;
    nodes = new StoreNodes(cluster);
    lookup = new FileLookup(cluster.metadata());
    reader = new ReplicaReader(nodes, rpc, disk, lookup, this::readOwn);
    shared = new RangeCache(reader, budget);
    writer = new ReplicaWriter(nodes, rpc, disk, threads, shortestHedge);
    inspector = new ReplicaInspector(nodes, rpc);
    enforcer = new ReplicationEnforcer(nodes, rpc, lookup, inspector, shortestHedge);
    replicas = new ReplicaManager(cluster, disk, lookup, reader, inspector, maintenance::suspect);
    moments = new Moments(cluster, rpc, disk, leadership::get);
    rpc.serveUpload(StoreOperations.PUT, this::put);
    rpc.serveUpload(StoreOperations.PUT_ALL, this::putAll);
    rpc.serveDownload(StoreOperations.READ, this::send);
    cluster.whileLeading("audits", this::lead);
    rpc.serve(StoreOperations.SAME_COPIES, this::sameCopies);
    rpc.serve(StoreOperations.INSPECT, this::inspect);
    rpc.serve(
        StoreOperations.ROLL_CALL, call -> new StoreOperations.Names(inspector.vouching(call)));
    rpc.serve(StoreOperations.FETCH, this::fetch);
    rpc.serve(
        StoreOperations.TRIM, batch -> new StoreOperations.Names(replicas.trim(batch.files())));
    rpc.serve(
        StoreOperations.RESTORE,
        batch -> new StoreOperations.Batch(enforcer.restoreHere(batch.files(), Set.of())));
  }

  private static MemoryBudget noCache() {
    return new MemoryBudget(0, Map.of());
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return reader.read(file, offset, length);
  }

  @Override
  public boolean isAtHand(FileRef file, int offset, int length) {
    return file.holders().contains(nodes.self()) || shared.has(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    return shared.read(file, offset, length);
  }

  /** Saves an open owner's files on this node and a few neighbours. Any thread may use it. */
  @Override
  public FileSink sink(String owner) {
    return (content, length) -> writer.save(owner, content, length, false);
  }

  /** Saves an open owner's files all over the cluster: for loads, or for many readers. */
  @Override
  public FileSink spreadingSink(String owner) {
    return (content, length) -> writer.save(owner, content, length, true);
  }

  @Override
  public Drafts drafts(String owner) {
    return new BundleWriter(nodes, disk, writer, owner);
  }

  @Override
  public List<FileRef> endangered(Collection<String> kept, List<String> pins, List<String> round) {
    return enforcer.endangered(cluster.storage(), cluster.metadata(), kept, pins, round);
  }

  @Override
  public List<FileRef> afterHealing(Supplier<List<FileRef>> search) {
    return awaited.await(search, nodes::looksDurable);
  }

  @Override
  public List<FileRef> unverified(List<FileRef> files) {
    List<FileRef> doubtful = inspector.unverifiedByOne(files);
    return doubtful.isEmpty() ? doubtful : check(doubtful).unverified(doubtful);
  }

  @Override
  public BooleanSupplier watchNodes() {
    return nodes.watch();
  }

  @Override
  public void callRoll(String run) {
    enforcer.callRoll(run, cluster.storage());
  }

  /** The free space on this node's disk right now. Heartbeats tell only of large changes. */
  public long freeBytes() {
    return disk.freeBytes();
  }

  /** Has the observer hear of every sync and read of a copy, in place of any earlier one. */
  public void observe(DiskTimes observer) {
    disk.observe(observer);
  }

  public Moments moments() {
    return moments;
  }

  /** Saves a file of a backup under the name that it had. */
  public FileRef saveAs(String name, byte[] content) {
    return writer.saveAs(name, content);
  }

  /** The live nodes on which {@link #sink} puts the other copies. */
  public List<Peer> partners() {
    return nodes.partners();
  }

  /** The same files with their current holders. One that is not adopted keeps its hints. */
  public List<FileRef> locate(List<FileRef> files) {
    return lookup.locate(files);
  }

  /** Has every holder verify its copies in place, and repair the bad ones soon after. */
  public ReplicaReport check(List<FileRef> files) {
    List<FileRef> located = locate(files);
    ReplicaReport report = inspector.inspect(located, true);
    // A copy that has moved away since it was located is not missing.
    Set<FileRef> asked = new HashSet<>(located);
    List<FileRef> moved =
        lookup.find(report.missing()).known().stream().filter(it -> !asked.contains(it)).toList();
    return moved.isEmpty() ? report : report.updatedBy(inspector.inspect(moved, true));
  }

  /** Leaves out the files that every holder says it lacks. Only those in doubt are read. */
  public List<FileRef> withoutLost(List<FileRef> files) {
    Set<String> suspects = Set.copyOf(inspector.inspect(files, false).destroyed());
    if (suspects.isEmpty()) {
      return files;
    }
    List<String> lost =
        check(files.stream().filter(file -> suspects.contains(file.name())).toList()).destroyed();
    return files.stream().filter(file -> !lost.contains(file.name())).toList();
  }

  /**
   * Asks every holder whether it has its copy, and has the lacking ones made. Throws NOT_NOW or
   * DISK_FULL with the numbers if that cannot be done.
   *
   * @return the same files, with the holders that have just answered for them
   */
  @Override
  public List<FileRef> restore(List<FileRef> files) {
    List<FileRef> current = files;
    BooleanSupplier lost;
    do {
      lost = watchNodes();
      current = FileLookup.updated(current, enforcer.restore(current));
    } while (lost.getAsBoolean());
    return current;
  }

  /**
   * Submits a swap once all that it keeps has its copies on nodes that answer, as for a commit.
   * Holders are asked only about the files that no reference keeps yet. A snapshot's file without a
   * live holder cannot be copied, and the swap does not wait for it.
   */
  public boolean swap(SwapReferences swap) {
    confirmCopies(swap);
    return keeping(swap).submit(swap);
  }

  /** The metadata for a command with a confirmed swap, which it confirms again before a repeat. */
  public Metadata keeping(SwapReferences swap) {
    Metadata usual = cluster.metadata();
    return new Metadata() {
      @Override
      public <R> R submit(Command<R> command) {
        return usual.submit(
            command,
            () -> {
              confirmCopies(swap);
              return command;
            });
      }

      @Override
      public <R> R query(Query<R> query) {
        return usual.query(query);
      }
    };
  }

  /** The first half of {@link #swap}, for a caller that submits the swap inside another command. */
  public void confirmCopies(SwapReferences swap) {
    BooleanSupplier lost;
    do {
      lost = watchNodes();
      confirmOnce(swap);
    } while (lost.getAsBoolean());
  }

  private void confirmOnce(SwapReferences swap) {
    List<String> kept = swap.puts().stream().flatMap(put -> put.files().stream()).toList();
    List<String> pins =
        swap.puts().stream()
            .map(Reference::snapshotOf)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    Metadata table = LeadersMetadata.current(cluster.metadata());
    // A swap by a duty of the leader ends the round of the job that it pins.
    List<String> round = table instanceof LeadersMetadata ? pins : List.of();
    Set<String> named = Set.copyOf(kept);
    Supplier<List<FileRef>> fresh = () -> List.of(table.query(new FindUnreferenced(kept)));
    Supplier<List<FileRef>> endangered =
        () -> enforcer.endangered(cluster.storage(), table, kept, pins, round);
    List<Supplier<List<FileRef>>> searches =
        List.of(() -> restoreNamed(fresh.get(), named), endangered);
    if (!Parallel.map(searches, searches.size(), Supplier::get).getLast().isEmpty()) {
      // The wait may be long, so the new files are confirmed again after it.
      List<FileRef> rest = afterHealing(endangered);
      var _ =
          restoreNamed(
              Stream.concat(rest.stream(), fresh.get().stream()).distinct().toList(), named);
    }
  }

  /** A lost file holds a swap up only if the swap names it, and not if it comes with a list. */
  private List<FileRef> restoreNamed(List<FileRef> files, Set<String> named) {
    try {
      return enforcer.restore(files);
    } catch (Failure failure) {
      StoreNodes.checkInterrupt();
      Map<Boolean, List<FileRef>> byNamed =
          files.stream().collect(Collectors.partitioningBy(file -> named.contains(file.name())));
      List<FileRef> needed = new ArrayList<>(byNamed.getOrDefault(true, List.of()));
      needed.addAll(withoutLost(byNamed.getOrDefault(false, List.of())));
      if (needed.size() == files.size()) {
        throw failure;
      }
      return enforcer.restore(needed);
    }
  }

  /** What the cluster survives, with the nodes that this one sees as up. */
  public Survival survival() {
    Map<String, String> boots =
        cluster.storage().stream()
            .filter(Peer::up)
            .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
    return cluster.metadata().query(new AssessSurvival(boots, cluster.votes()));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    try {
      var _ = threads.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  Map<String, Duration> absent() {
    return enforcer.absent();
  }

  ReplicaManager replicas() {
    return replicas;
  }

  private void lead(Leadership term) {
    leadership.set(term);
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
    leadership.compareAndSet(term, null);
  }

  /** A new leader finds out at once who was lost with the last, if a commit will soon ask. */
  private void callRolls(Leadership term) {
    if (term.read(ReplicationMonitor::isFollowing)) {
      callRoll("");
    }
    Retry.repeat("roll-calls", ROLL_CHECK, () -> enforcer.refreshRoll(cluster.storage()));
  }

  private boolean sameCopies(StoreOperations.Holding holding) {
    Leadership term = leadership.get();
    if (term == null) {
      throw Failure.notNow("this node does not lead");
    }
    return term.read(
        state ->
            state.files().locations().digestOf(holding.node()) == holding.digest()
                && state.files().locations().ledger(holding.node()).boot().equals(holding.boot()));
  }

  private Nothing put(StoreOperations.Put put, InputStream content) {
    checkAddressee(put.node());
    disk.write(put.name(), put.size(), put.checksums(), content);
    return new Nothing();
  }

  private Nothing putAll(StoreOperations.PutAll bundle, InputStream contents) {
    checkAddressee(bundle.node());
    BundleWriter.write(disk, bundle.files(), contents);
    return new Nothing();
  }

  private StoreOperations.Names fetch(StoreOperations.Fetch request) {
    checkAddressee(request.node());
    return new StoreOperations.Names(replicas.fetch(request.files(), request.gently()));
  }

  private void send(StoreOperations.Range range, OutputStream out) {
    checkAddressee(range.node());
    ReplicaDisk.Sink sink =
        (bytes, offset, length) -> {
          try {
            out.write(bytes, offset, length);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    readOwn(range.name(), range.offset(), range.length(), sink);
  }

  /** Ends early only for a bad copy on a disk that works. An unmounted one has lost nothing. */
  private void readOwn(String name, int offset, int length, ReplicaDisk.Sink sink) {
    try {
      if (disk.read(name, offset, length, sink)) {
        return;
      }
    } catch (Failure unknown) {
      StoreNodes.checkInterrupt();
      maintenance.suspect(name);
      throw unknown;
    }
    cluster.requireDisk();
    maintenance.suspect(name);
  }

  /** A holder that cannot tell about one of its copies gives no answer. */
  private StoreOperations.Findings inspect(StoreOperations.Inspect request) {
    checkAddressee(request.node());
    Map<Condition, List<String>> found =
        request.names().stream()
            .collect(Collectors.groupingBy(request.thorough() ? disk::check : disk::glance));
    found.remove(Condition.INTACT);
    found.values().forEach(names -> names.forEach(maintenance::suspect));
    if (found.isEmpty()) {
      cluster.requireFolder();
    } else {
      cluster.requireDisk();
    }
    List<String> unknown = found.get(Condition.UNKNOWN);
    if (unknown != null) {
      throw Failure.notNow("it cannot read its copy of file " + unknown.getFirst());
    }
    return new StoreOperations.Findings(
        found.getOrDefault(Condition.MISSING, List.of()),
        found.getOrDefault(Condition.DAMAGED, List.of()));
  }

  /** A wiped node takes over an address, and must not answer for the copies of its former self. */
  private void checkAddressee(String node) {
    if (!node.equals(nodes.self())) {
      throw Failure.notNow("another node has taken over its address");
    }
  }
}
