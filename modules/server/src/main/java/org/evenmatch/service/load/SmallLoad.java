package org.evenmatch.service.load;

import java.util.List;
import java.util.Objects;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.segment.Extent;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/**
 * A load or deletion that has been parsed in memory, on its way to the leader's {@link LoadQueue}.
 *
 * @param staged all parts of its batch lie in the pack, which is named as its upload is
 * @param hashes the upper halves of its ids' hashes, ascending
 * @param ids one range for each, so that it meets only the few parts of a source that may have them
 * @param position see {@link Caller}, as for the next two
 */
record SmallLoad(
    StagedBatch staged,
    byte[] pack,
    long[] hashes,
    List<IdRange> ids,
    @Nullable Long position,
    boolean implied,
    boolean library) {
  /** Starts the ids of such uploads, which own no file and are never opened. */
  static final String ID_PREFIX = "small-";

  /**
   * What became of one. With neither a receipt nor a position, it must be loaded alone, which gives
   * it any refusal too.
   *
   * @param overtakenAt the position at which its client may confirm it
   * @param busy whether the leader has turned it away
   */
  record Outcome(@Nullable BatchReceipt receipt, @Nullable Long overtakenAt, boolean busy) {
    static final Outcome ALONE = new Outcome(null, null, false);
    static final Outcome BUSY = new Outcome(null, null, true);

    static Outcome saved(BatchReceipt receipt) {
      return new Outcome(receipt, null, false);
    }

    static Outcome overtakenAt(long position) {
      return new Outcome(null, position, false);
    }
  }

  String id() {
    return staged.upload().id();
  }

  String dataset() {
    return staged.upload().dataset();
  }

  @Nullable String source() {
    return staged.batch().source();
  }

  ChangeTurns.Change change() {
    return new ChangeTurns.Change(id(), dataset(), source());
  }

  /** The same load, whose client has answered its being overtaken. */
  SmallLoad at(long newer) {
    return new SmallLoad(staged, pack, hashes, ids, newer, false, library);
  }

  /** Its batch, once the pack has been copied to this place in a file. */
  Batch storedIn(FileRef file, int offset) {
    return staged
        .batch()
        .withParts(
            part ->
                new Part(
                    file,
                    new Extent(
                        offset + Objects.requireNonNull(part.extent()).offset(), part.size())));
  }

  /** About what it takes on the heap. */
  int bytes() {
    List<String> first = staged.firstIds() == null ? List.of() : staged.firstIds();
    return 2048
        + pack.length
        + Long.BYTES * hashes.length
        + ids.stream().mapToInt(id -> 64 + 2 * id.first().length).sum()
        + first.stream().mapToInt(id -> 48 + id.length()).sum()
        + staged.batch().fields().stream().mapToInt(name -> 56 + name.length()).sum();
  }
}
