package org.evenmatch.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc.Nothing;

/** The calls between the stores of two nodes. A {@code node} is the id of the one called. */
final class StoreOperations {
  record Put(String node, String name, int size, byte[] checksums) {}

  /** Several files, whose own {@code node} is left empty. */
  record PutAll(String node, List<Put> files) implements Packed {}

  record Range(String node, String name, int offset, int length) implements Packed {}

  /** Asks which copies are bad; if not {@code thorough}, judging by headers and lengths only. */
  record Inspect(String node, List<String> names, boolean thorough) {}

  record Findings(List<String> missing, List<String> damaged) {}

  /** Asks a node to copy files from their holders; if {@code gently}, resting after large ones. */
  record Fetch(String node, List<FileRef> files, boolean gently) {}

  /** Asks a node to put these questions, so that the caller need not call every holder. */
  record RollCall(List<Inspect> questions) implements Packed {}

  record Batch(List<FileRef> files) implements Packed {}

  /** Asks whether the table counts just these copies, and for this start of the node. */
  record Holding(String node, String boot, long digest) {}

  record Names(List<String> names) {}

  /** Followed by the content. It goes straight to the nodes of the caller's own copysets. */
  static final Operation<Put, Nothing> PUT = new Operation<>("store.put", Put.class, Nothing.class);

  /** Followed by the contents, one after another. */
  static final Operation<PutAll, Nothing> PUT_ALL =
      new Operation<>("store.putAll", PutAll.class, Nothing.class);

  /** Answered with the range, which ends early where the copy is missing or damaged. */
  static final Operation<Range, Nothing> READ =
      new Operation<>("store.read", Range.class, Nothing.class).viaRelays();

  static final Operation<Inspect, Findings> INSPECT =
      new Operation<>("store.inspect", Inspect.class, Findings.class).viaRelays();

  /** Answered with the files that the node now holds. */
  static final Operation<Fetch, Names> FETCH =
      new Operation<>("store.fetch", Fetch.class, Names.class).viaRelays();

  /** Answered with the files of which the node gave up its copy. */
  static final Operation<Batch, Names> TRIM =
      new Operation<>("store.trim", Batch.class, Names.class).viaRelays();

  /** Answered with the files whose holders changed. */
  static final Operation<Batch, Batch> RESTORE =
      new Operation<>("store.restore", Batch.class, Batch.class).viaRelays();

  /** Answered with the nodes that have vouched for all their files. */
  static final Operation<RollCall, Names> ROLL_CALL =
      new Operation<>("store.rollCall", RollCall.class, Names.class).viaRelays();

  /** Answered by the leader from its own state, which costs no log entry but may be stale. */
  static final Operation<Holding, Boolean> SAME_COPIES =
      new Operation<>("store.holdsSame", Holding.class, Boolean.class);

  private static final int BATCH_FILES = 2048;
  static final long BATCH_BYTES = 64 << 20;

  /** One batch travels while the last is synced and claimed. */
  static final int BATCHES_AT_ONCE = 2;

  private StoreOperations() {}

  /** Cuts a list into pieces that a node can read through in a moment. */
  static List<List<FileRef>> batches(List<FileRef> files) {
    List<List<FileRef>> batches = new ArrayList<>();
    long bytes = BATCH_BYTES;
    for (FileRef file : files) {
      if (bytes >= BATCH_BYTES) {
        batches.add(new ArrayList<>());
        bytes = 0;
      }
      batches.getLast().add(file);
      bytes += weight(file);
    }
    return batches;
  }

  /** How much of a batch a file takes up. */
  static long weight(FileRef file) {
    return Math.max(file.size(), BATCH_BYTES / BATCH_FILES);
  }

  static long weight(Collection<FileRef> files) {
    return files.stream().mapToLong(StoreOperations::weight).sum();
  }

  static List<String> names(Collection<FileRef> files) {
    return files.stream().map(FileRef::name).toList();
  }
}
