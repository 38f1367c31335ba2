package org.evenmatch.storage;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.evenmatch.base.Failure;

/**
 * A new folder of results in a bucket. A bucket cannot rename a folder, so this one holds the mark
 * {@code _temporary} until it is complete. A failure deletes what was written.
 */
public final class BucketFolder implements AutoCloseable {
  private static final String MARK = "_temporary";

  private final ObjectStore store;
  private final Queue<String> written = new ConcurrentLinkedQueue<>();

  /** Lets the clean-up wait for the writes that are under way. */
  private final ReadWriteLock writing = new ReentrantReadWriteLock();

  private boolean ended;

  /** Refuses a folder that holds anything. */
  public BucketFolder(ObjectStore store) throws IOException {
    this.store = store;
    if (!store.list("").isEmpty() || store.find(MARK).isPresent()) {
      throw notEmpty();
    }
    store.write(MARK, _ -> {});
    try {
      // Only a listing that shows the mark says anything about this folder.
      if (store.listWith("", List.of(MARK)).size() > 1) {
        throw notEmpty();
      }
    } catch (IOException | Failure e) {
      store.delete(MARK);
      throw e;
    }
  }

  private Failure notEmpty() {
    return Failure.badInput(store + " is not an empty folder");
  }

  /** Several threads may write at once. */
  public void write(String name, ObjectStore.Content content) throws IOException {
    writing.readLock().lock();
    try {
      if (ended) {
        throw new IOException(store + " takes no more files");
      }
      written.add(name);
      store.write(name, content);
    } finally {
      writing.readLock().unlock();
    }
  }

  /** Call it once all writes have returned. */
  public void publish() throws IOException {
    // The mark may go although the call fails, and the folder must then be whole.
    ended = true;
    store.delete(MARK);
  }

  @Override
  public void close() throws IOException {
    writing.writeLock().lock();
    try {
      if (!ended) {
        ended = true;
        for (String name : written) {
          store.delete(name);
        }
        store.delete(MARK);
      }
    } finally {
      writing.writeLock().unlock();
    }
  }
}
