package org.evenmatch.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.cluster.Leadership;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.RunFiles;
import org.evenmatch.metadata.CompareCopies;
import org.evenmatch.metadata.CountShortFiles;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.Rpc.Nothing;
import org.jspecify.annotations.Nullable;

/** One node's part of the replicated store, and its way to every other part. */
public final class FileStore implements RunFiles, AutoCloseable {
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("store").factory());
  private final Upkeep upkeep = new Upkeep();
  private final Cluster cluster;
  private final Disk disk;
  private final Nodes nodes;
  private final Catalog catalog;
  private final CopyReader reader;
  private final CopyWriter writer;
  private final Inspector inspector;
  private final Restorer restorer;
  private final Keeper keeper;
  private final AtomicReference<@Nullable Leadership> leadership = new AtomicReference<>();

  /** Serves the copies in a folder, and starts to look after them. */
  public FileStore(Path folder, Cluster cluster, Rpc rpc) {
    this(new Disk(folder), cluster, rpc);
    upkeep.start(threads, cluster, disk, keeper);
    cluster.whileLeading("healer", term -> new Healer(cluster, nodes, rpc).run(term));
  }

  /** Serves the copies, with no background work. */
  FileStore(Disk disk, Cluster cluster, Rpc rpc) {
    this.cluster = cluster;
    this.disk = disk;
    nodes = new Nodes(cluster);
    catalog = new Catalog(cluster.metadata());
    reader = new CopyReader(nodes, rpc, disk, catalog, upkeep::suspect);
    writer = new CopyWriter(nodes, rpc, disk, threads);
    inspector = new Inspector(nodes, rpc);
    restorer = new Restorer(nodes, rpc, catalog, inspector);
    keeper = new Keeper(cluster, disk, catalog, reader, inspector);
    rpc.serveUpload(Operations.PUT, this::put);
    rpc.serveDownload(Operations.READ, this::send);
    cluster.whileLeading("audits", this::holdOffice);
    rpc.serve(Operations.SAME_COPIES, this::sameCopies);
    rpc.serve(Operations.INSPECT, this::inspect);
    rpc.serve(Operations.ROLL_CALL, call -> new Operations.Names(inspector.vouching(call)));
    rpc.serve(Operations.FETCH, this::fetch);
    rpc.serve(Operations.TRIM, batch -> new Operations.Names(keeper.trim(batch.files())));
    rpc.serve(
        Operations.RESTORE, batch -> new Operations.Batch(restorer.restoreHere(batch.files())));
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return reader.read(file, offset, length);
  }

  /** Saves an open owner's files on this node and a few neighbours. Any thread may use it. */
  @Override
  public FileSink sink(String owner) {
    return (content, length) -> writer.save(owner, content, length, false);
  }

  /** Saves an open owner's files all over the cluster: for big loads, or for many readers. */
  @Override
  public FileSink spreadingSink(String owner) {
    return (content, length) -> writer.save(owner, content, length, true);
  }

  /** The live nodes on which {@link #sink} puts the other copies. */
  public List<Peer> partners() {
    return nodes.partners();
  }

  /** The same files with their current holders. One that is not adopted keeps its hints. */
  public List<FileRef> locate(List<FileRef> files) {
    return catalog.locate(files);
  }

  /** Has every holder verify its copies in place, and repair the bad ones soon after. */
  public CopyReport check(List<FileRef> files) {
    return inspector.inspect(locate(files), true);
  }

  /**
   * Asks every holder whether it has its copy, and has the lacking ones made. Throws NOT_NOW or
   * DISK_FULL with the numbers if that cannot be done.
   *
   * @return the same files, with the holders that have just answered for them
   */
  @Override
  public List<FileRef> restore(List<FileRef> files) {
    return Catalog.updated(files, restorer.restore(files));
  }

  /** The number of files with too few copies on nodes that are up and have checked their disks. */
  public long underReplicated() {
    Map<String, String> boots =
        cluster.peers().stream()
            .filter(Peer::up)
            .collect(Collectors.toMap(peer -> peer.member().id(), Peer::boot));
    return cluster.metadata().query(new CountShortFiles(boots, null));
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

  Keeper keeper() {
    return keeper;
  }

  private void holdOffice(Leadership term) {
    leadership.set(term);
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
    leadership.compareAndSet(term, null);
  }

  private boolean sameCopies(CompareCopies compare) {
    Leadership term = leadership.get();
    if (term == null) {
      throw Failure.notNow("this node does not lead");
    }
    return term.read(state -> state.files().digestOf(compare.node()) == compare.digest());
  }

  private Nothing put(Operations.Put put, InputStream content) {
    checkAddressee(put.node());
    disk.write(put.name(), put.size(), put.checksums(), content);
    return new Nothing();
  }

  private Operations.Names fetch(Operations.Fetch request) {
    checkAddressee(request.node());
    return new Operations.Names(keeper.fetch(request.files(), request.gently()));
  }

  private void send(Operations.Range range, OutputStream out) {
    Disk.Sink sink =
        (bytes, offset, length) -> {
          try {
            out.write(bytes, offset, length);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    if (disk.read(range.name(), range.offset(), range.length(), sink) < range.length()) {
      upkeep.suspect(range.name());
    }
  }

  private Operations.Findings inspect(Operations.Inspect request) {
    checkAddressee(request.node());
    Operations.Findings findings = new Operations.Findings(new ArrayList<>(), new ArrayList<>());
    for (String name : request.names()) {
      if (request.thorough() ? !disk.isIntact(name) : disk.size(name) < 0) {
        (disk.has(name) ? findings.damaged() : findings.missing()).add(name);
        upkeep.suspect(name);
      }
    }
    return findings;
  }

  /** A wiped node takes over an address, and must not answer for the copies of its former self. */
  private void checkAddressee(String node) {
    if (!node.equals(nodes.self())) {
      throw Failure.notNow("another node has taken over its address");
    }
  }
}
