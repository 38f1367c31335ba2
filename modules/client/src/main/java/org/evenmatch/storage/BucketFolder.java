package org.evenmatch.storage;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.evenmatch.base.Failure;

/**
 * A new folder of results in a bucket. A bucket cannot rename a folder, so this one holds the mark
 * {@code _temporary} until it is complete. A failure deletes what was written, but leaves the mark
 * if a part may still arrive.
 */
public final class BucketFolder implements AutoCloseable {
  private static final String MARK = "_temporary";

  private final ObjectStore store;

  /** Of two writers that each write their claim and then list, at least one sees the other's. */
  private final String claim = ".writer-" + UUID.randomUUID();

  private final Queue<String> written = new ConcurrentLinkedQueue<>();

  /** Lets the clean-up wait for the writes that are under way. */
  private final ReadWriteLock writing = new ReentrantReadWriteLock();

  private boolean marked;
  private boolean ended;

  /** Refuses a folder that holds anything. */
  public BucketFolder(ObjectStore store) throws IOException {
    this.store = store;
    boolean empty = store.list("").isEmpty();
    if (store.find(MARK).isPresent()) {
      throw Failure.badInput(
          "%s is not an empty folder: it has the mark %s of an export that is running or has failed; choose another folder"
              .formatted(store, MARK));
    }
    if (!empty) {
      throw notEmpty();
    }
    store.write(claim, _ -> {});
    try {
      // Only a listing that shows the claim says anything about this folder.
      if (store.listWith("", List.of(claim)).size() > 1) {
        throw notEmpty();
      }
      marked = true;
      store.write(MARK, _ -> {});
    } catch (IOException | Failure e) {
      close();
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
    store.delete(claim);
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
        store.delete(claim);
        if (marked && (written.isEmpty() || !store.hasWritesInDoubt())) {
          store.delete(MARK);
        }
      }
    } finally {
      writing.writeLock().unlock();
    }
  }
}
