package org.evenmatch.format;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Takes what a reader finds, in the order of the file. */
@FunctionalInterface
public interface RecordSink {
  /** What a record without an id gets, unless the sink {@link #needsIds}. No id is blank. */
  String NO_ID = " ";

  /** The chunk is the sink's to keep. A file without records gives one chunk without rows. */
  void accept(RecordChunk chunk);

  /** Whether the rows of JSON or Parquet have no ids, and get their numbers for that. */
  default boolean numbersRows() {
    return false;
  }

  /** Whether ids must tell the records apart. If not, any id passes, and so does none. */
  default boolean needsIds() {
    return true;
  }

  /** Hears that a row of the next chunk is only the start of a record, which follows it whole. */
  default void continued(int row) {}

  /** Whether MARC needs a source, which keeps stored ids apart. */
  default boolean needsSource() {
    return true;
  }

  /** The ids such as NA that the batch's files have used. Readers add to it after each file. */
  default Set<String> onceIds() {
    return new HashSet<>();
  }

  /** What {@link LongIds} remembers of the batch's files. */
  default LongSet doubtedIds() {
    return new LongOpenHashSet();
  }

  /** The binary ids of the batch's files. Readers add to it after each file. */
  default Set<HexIds> hexIds() {
    return new HashSet<>();
  }

  /** The file in hand has given some of those. */
  default void hadBinaryIds() {}

  /**
   * Asked of a MARC record without a title that starts a file or follows damage. Tells whether it
   * would replace a record with a title, or the last record of one of the batch's files.
   */
  default boolean wouldReplaceItsStart(String id) {
    return false;
  }

  /** The records that need not be parsed. If it is null, no record gets a digest either. */
  default @Nullable KnownRecords known() {
    return null;
  }

  /** Hears of records that are kept, but not whole. */
  default void lost(LossyOriginals some) {}

  /** Hears the id of a MARC file's last record. */
  default void endedMarc(String lastId) {}

  /** Hears of each harvested record, and tells whether no newer version of it has come before. */
  default boolean isLatest(OaiHeader header) {
    return true;
  }

  /** Hears of a page of an OAI-PMH harvest, after its records. */
  default void harvested(OaiPage page) {}

  /** Where readers reserve memory. By default, each Parquet reader has the heap to itself. */
  default MemoryBudget budget() {
    return unshared(Runtime.getRuntime().maxMemory());
  }

  /** The budget of a reader that has this heap to itself. */
  static MemoryBudget unshared(long heap) {
    return new MemoryBudget(heap, Map.of(MemoryUse.PARQUET, MemoryBudget.Quota.upTo(heap / 5)));
  }

  /** Lets a large file be read in pieces, unless it is null. */
  default @Nullable PieceReaders readers() {
    return null;
  }

  /** Takes the records of a piece that one of the {@link #readers} has read. */
  default void accept(PieceReaders.Read piece) {
    piece.keep().run();
    piece.enclosedIds().forEach(this::enclosed);
    Optional.ofNullable(piece.lossy()).ifPresent(this::lost);
  }

  /** Takes an unreadable record. Reading goes on if this returns. */
  default void reject(RejectedRecord record) {
    throw Failure.badInput(record.reject().message());
  }

  /**
   * Hears of the first sign of damage in a file or a piece, apart from rejects. Damage can join one
   * record's start to a later one's end and leave a sound structure, so even a record that loads
   * may stand for others.
   */
  default void flawed(Reject flaw) {}

  /**
   * Hears the id, with its source, of what may be a row: a line in quotes, or one of the wrong
   * width.
   */
  default void enclosed(String id) {}

  /** Hears that the file ends inside a record, and so was probably cut short. */
  default void endedInside(Reject reject) {}

  /** Hears that an archive ends in zeros, which may stand in the place of files. */
  default void endedInZeros(Reject place) {}

  /** Hears that nothing ends a file's last record. Some are written so, and others cut. */
  default void endedOpen(String file) {}

  /** Hears the id of a reject that is its file's last record. */
  default void endedWithReject(String id) {}

  /** Hears that a file's records are about to come. */
  default void begins(String file, boolean inArchive) {}

  /** Hears the checksum of a file's unpacked bytes. */
  default void summed(long checksum) {}

  /** Hears that a file, which may be one in an archive, has given all that it holds. */
  default void ended(String file, Format format) {}
}
