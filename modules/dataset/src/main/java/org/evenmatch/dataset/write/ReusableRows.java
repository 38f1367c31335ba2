package org.evenmatch.dataset.write;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.diff.DiffFields;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows that a dump may list again instead of storing their records anew.
 *
 * <p>A row is reused only for a record of the dump that has its digest, and so its id and values.
 * It does not matter whether the row is live, or what happens to its batch meanwhile: the dump
 * means what it would mean if it stored every record. The caller keeps the files until the dump
 * lists them.
 */
public final class ReusableRows implements KnownRecords, AutoCloseable {
  /** Originals are decoded only if one in so many rows of a segment lacks a reader's digest. */
  private static final int RARE = 16;

  /**
   * A segment, and its first row in the index that the dump may reuse, or -1 if it is not in that.
   */
  record Offer(Segment segment, int indexedAt) {}

  private final FileSource files;
  private final RunSpool spool;
  private final List<Offer> offers;
  private final List<IndexFile> index;
  private final int[] starts;
  private final DigestTable table;

  /** For each segment with readers' digests, where each id starts, and then the ids. */
  private final CheckedTable[] ids;

  private final Map<String, Double> meanBytes = new HashMap<>();

  /** The rows that have readers' digests. */
  private final AtomicLong digested = new AtomicLong();

  /** Whether any row is known by the digest of its content. */
  private volatile boolean byContent;

  private volatile boolean finding = true;

  private ReusableRows(
      List<Offer> offers, List<IndexFile> index, FileSource files, RunSpool spool) {
    this.files = files;
    this.spool = spool;
    this.offers = offers;
    this.index = index;
    starts = Batch.startsOf(offers.stream().map(Offer::segment).toList());
    table = new DigestTable(rows(), spool);
    ids = new CheckedTable[offers.size()];
  }

  /**
   * Reads the digests of a source's batches. Returns null if they offer no row.
   *
   * @param sound whether a file may be listed again; one that cannot be read is passed over too
   */
  public static @Nullable ReusableRows of(
      List<Batch> batches,
      Predicate<FileRef> sound,
      FileSource files,
      Path scratch,
      ChunkSlots slots) {
    List<Batch> largestFirst =
        batches.stream().sorted(Comparator.comparingInt(Batch::rows).reversed()).toList();
    List<Offer> offers = new ArrayList<>();
    long rows = 0;
    for (int number = 0; number < largestFirst.size(); number++) {
      int[] indexed = largestFirst.get(number).segmentStarts();
      for (int i = 0; i < indexed.length; i++) {
        Segment segment = largestFirst.get(number).segments().get(i);
        // An omitted row without an original would make the new batch seem to lack some.
        boolean uniform = segment.originals() == null || segment.hasOriginals();
        if (uniform && sound.test(segment.file()) && rows + segment.rows() <= Batch.MAX_ROWS) {
          offers.add(new Offer(segment, number == 0 ? indexed[i] : -1));
          rows += segment.rows();
        }
      }
    }
    if (offers.isEmpty()) {
      return null;
    }
    List<IndexFile> index = IndexFile.baseOf(largestFirst.getFirst().index());
    boolean reusesIndex =
        index.stream().allMatch(file -> sound.test(file.file()) && !file.lacksChecks());
    RunSpool spool = new RunSpool(scratch);
    try {
      ReusableRows reusable =
          new ReusableRows(offers, reusesIndex ? index : List.of(), files, spool);
      reusable.read(batches, slots);
      return reusable;
    } catch (RuntimeException | Error e) {
      spool.close();
      throw e;
    }
  }

  @Override
  public @Nullable String idOf(byte[] digest) {
    int row =
        table.finder().find(ByteReader.longAt(digest, 0), ByteReader.longAt(digest, Long.BYTES));
    byte[] id = row == DigestTable.ABSENT ? null : new Ids().at(row);
    return id == null ? null : new String(id, StandardCharsets.UTF_8);
  }

  /** Rows that were stored without digests never get any, so making them would be in vain. */
  @Override
  public @Nullable RowFinder rowFinder() {
    if (RARE * digested.get() < rows()) {
      return null;
    }
    DigestTable.Finder finder = table.finder();
    Ids stored = new Ids();
    return high -> {
      int row = finder.find(high);
      // Half a digest may equal that of a row's content.
      byte[] id = row == DigestTable.ABSENT ? null : stored.at(row);
      return id == null ? null : new Row(id, finder.lowOf(row));
    };
  }

  /** Reads the ids of rows for one thread. */
  private final class Ids {
    private int segment = -1;
    private CheckedTable.@Nullable Reader offsets;
    private CheckedTable.@Nullable Reader texts;

    /** Null if its segment has no readers' digests. */
    byte @Nullable [] at(int row) {
      if (segment < 0 || row < starts[segment] || row - starts[segment] >= rowsOf(segment)) {
        segment = Batch.segmentOf(starts, row);
        offsets = ids[segment] == null ? null : ids[segment].reader();
        texts = ids[segment] == null ? null : ids[segment].reader();
      }
      if (offsets == null || texts == null) {
        return null;
      }
      int start = offsets.getInt(row - starts[segment]);
      int end = offsets.getInt(row - starts[segment] + 1L);
      return texts.read(Integer.BYTES * (rowsOf(segment) + 1L) + start, end - start);
    }

    private int rowsOf(int offer) {
      return offers.get(offer).segment().rows();
    }
  }

  /** Whether the latest chunk had enough stored rows to be worth reading where they are known. */
  public boolean isFinding() {
    return finding;
  }

  @Override
  public void close() {
    spool.close();
  }

  /** For each entry of a chunk, the number of an equal row or {@link DigestTable#ABSENT}. */
  int[] find(RecordChunk chunk) {
    RowDigests digests = new RowDigests(chunk);
    long[] halves = new long[2];
    int[] rows = new int[chunk.rows()];
    int found = 0;
    DigestTable.Finder finder = table.finder();
    for (int i = 0; i < rows.length; i++) {
      rows[i] = DigestTable.ABSENT;
      if (digests.ofReader(i, halves, 0)) {
        rows[i] = finder.find(halves[0], halves[1]);
      }
      if (rows[i] == DigestTable.ABSENT && byContent && !chunk.deletions().get(i)) {
        digests.ofContent(i, halves, 0);
        rows[i] = finder.find(halves[0], halves[1]);
      }

      if (rows[i] != DigestTable.ABSENT) {
        found++;
      }
    }
    finding = 8 * found >= rows.length;
    return rows;
  }

  /** The sizes of a chunk's fields. Those of the records that were not parsed are estimates. */
  static Map<String, Long> fieldBytes(RecordChunk chunk, @Nullable ReusableRows reusable) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    Chunks.countBytes(chunk, sizes);
    if (reusable != null) {
      int unparsed = KnownRecords.unparsed(chunk);
      // Each row has counted one byte already.
      sizes.replaceAll(
          (name, bytes) ->
              bytes + Math.round(unparsed * (reusable.meanBytes.getOrDefault(name, 1.0) - 1)));
    }
    return sizes;
  }

  List<Offer> offers() {
    return offers;
  }

  /** The number of each offer's first row, as {@link #find} counts. */
  int[] starts() {
    return starts;
  }

  int rows() {
    return starts[starts.length - 1] + offers.getLast().segment().rows();
  }

  /** The index that the dump may reuse, or none. */
  List<IndexFile> index() {
    return index;
  }

  /**
   * Reads the offered files. The loss of one is no reason to give up, as a new try does without it.
   */
  FileSource files() {
    return (file, offset, length) -> {
      try {
        return files.read(file, offset, length);
      } catch (Failure lost) {
        throw new Failure(Failure.Kind.NOT_NOW, lost.getMessage() + "; send the dump again", lost);
      }
    };
  }

  private void read(List<Batch> batches, ChunkSlots slots) {
    double rows = batches.stream().mapToLong(Batch::rows).sum();
    for (Batch batch : batches) {
      batch.fieldBytes().forEach((name, bytes) -> meanBytes.merge(name, bytes / rows, Double::sum));
    }
    slots.compute(offers.size(), this::read);
  }

  /** Returns whether the offer could be read. If not, no record finds its rows. */
  private boolean read(int offer) {
    Segment segment = offers.get(offer).segment();
    RecordChunk chunk;
    long[] halves = new long[2 * segment.rows()];
    try {
      chunk = segment.read(files, DIGESTS::equals);
      RowDigests given = new RowDigests(chunk);
      BitSet others = new BitSet();
      for (int row = 0; row < chunk.rows(); row++) {
        if (!given.ofReader(row, halves, row)) {
          others.set(row);
        }
      }
      if (segment.originals() == null
          ? !others.isEmpty()
          : RARE * others.cardinality() >= chunk.rows()) {
        RowDigests made = new RowDigests(segment.read(files, _ -> true, others));
        for (int i = 0, row = others.nextSetBit(0); row >= 0; row = others.nextSetBit(row + 1)) {
          made.ofContent(i++, halves, row);
        }
        byContent = true;
      }
      digested.addAndGet(chunk.rows() - others.cardinality());

    } catch (Failure _) {
      Waits.checkInterrupt();
      return false;
    }
    if (chunk.fields().containsKey(DIGESTS)) {
      Column column = chunk.ids();
      long text = Integer.BYTES * (column.rows() + 1L);
      ids[offer] = spool.allocate(text + column.byteSize());
      ids[offer].setInts(column.valueStarts(), column.rows() + 1);
      ids[offer].write(text, column.bytes(), 0, column.byteSize());
    }
    table.add(starts[offer], halves);
    return true;
  }

  /** Writes a row's digest as the two halves at some place of an array. */
  private static final class RowDigests {
    private final Column given;
    private final DiffFields.Digests content;
    private final ByteWriter made = new ByteWriter();

    RowDigests(RecordChunk chunk) {
      given = chunk.field(DIGESTS);
      content = new DiffFields.Digests(DiffFields.of(null), chunk);
    }

    /** Returns false if its reader gave it none. */
    boolean ofReader(int row, long[] halves, int place) {
      if (given.count(row) > 0) {
        split(given.bytes(), given.start(given.rowStarts()[row]), halves, place);
      }
      return given.count(row) > 0;
    }

    /** From a SHA-256 of its id and all its values. */
    void ofContent(int row, long[] halves, int place) {
      made.truncate(0);
      content.write(row, made);
      split(made.array(), 0, halves, place);
    }

    private static void split(byte[] bytes, int start, long[] halves, int place) {
      halves[2 * place] = ByteReader.longAt(bytes, start);
      halves[2 * place + 1] = ByteReader.longAt(bytes, start + Long.BYTES);
    }
  }
}
