package org.evenmatch.execution.worker;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster.Peer;

/**
 * The store as a compute node's tasks use it. Each transfer takes a connection and buffers on a
 * storage node, so the compute nodes divide a fixed number of transfers among them, and further
 * ones wait here.
 */
final class ThrottledFiles implements RunFiles {
  private static final int TRANSFERS_PER_STORAGE_NODE = 64;

  /** A transfer takes its share of these, so that the limit can follow the members. */
  private static final int PERMITS = 1 << 20;

  private final RunFiles store;
  private final Supplier<List<Peer>> peers;
  private final Semaphore permits = new Semaphore(PERMITS, true);

  ThrottledFiles(RunFiles store, Supplier<List<Peer>> peers) {
    this.store = store;
    this.peers = peers;
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return inTurn(() -> store.read(file, offset, length));
  }

  @Override
  public FileSink sink(String owner) {
    return throttled(store.sink(owner));
  }

  @Override
  public FileSink spreadingSink(String owner) {
    return throttled(store.spreadingSink(owner));
  }

  @Override
  public List<FileRef> restore(List<FileRef> files) {
    return store.restore(files);
  }

  private FileSink throttled(FileSink sink) {
    return (content, length) -> inTurn(() -> sink.save(content, length));
  }

  private <T> T inTurn(Supplier<T> transfer) {
    int share = PERMITS / transfersAtOnce();
    Waits.acquire(permits, share);
    try {
      return transfer.get();
    } finally {
      permits.release(share);
    }
  }

  private int transfersAtOnce() {
    List<Peer> live = peers.get().stream().filter(Peer::up).toList();
    int storage = Peer.storage(live).size();
    return Math.max(1, TRANSFERS_PER_STORAGE_NODE * storage / Math.max(1, live.size() - storage));
  }
}
