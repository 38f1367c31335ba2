package org.evenmatch.io;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.BinaryIds;
import org.evenmatch.format.Format;
import org.evenmatch.format.HexIds;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.marc.MarcRevisions;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Passes a batch's chunks on, and counts what it sees. */
public final class LoadSink implements RecordSink, AutoCloseable {
  private static final int FILES_NAMED = 10;
  private static final int LONGEST_NAME = 200;
  private static final int MOST_UNTITLED_CHARS = 4 << 20;

  /** The formats in which nothing tells a file without records from one that was never written. */
  private static final Set<Format> HEADLESS =
      Set.of(Format.JSONL, Format.MARC, Format.MARC_JSON, Format.MRK);

  private final Consumer<RecordChunk> chunks;
  private final @Nullable PieceReaders readers;
  private final @Nullable Consumer<Reject> rejects;
  private final @Nullable DumpGaps gaps;
  private final Predicate<String> hasStoredTitle;
  private final MemoryBudget budget;
  private final List<String> files = new ArrayList<>();
  private final Set<String> onceIds = new HashSet<>();
  private final LongSet doubtedIds = new LongOpenHashSet();
  private final Set<HexIds> hexIds = new HashSet<>();
  private final Set<String> lastMarcIds = new HashSet<>();
  private final List<String> untitled = new ArrayList<>();
  private final BitSet storedTitles = new BitSet();
  private final FileOrder fileOrder;
  private @Nullable KnownRecords known;
  private @Nullable LossyOriginals lossy;
  private long rejected;
  private int untitledChars;
  private int titlesAsked;
  private boolean hasMarc;
  private boolean fileHasBinaryIds;
  private boolean hasTextIds;

  /** The records of the file in hand, rejected ones too. */
  private long seen;

  /**
   * Starts a batch.
   *
   * @param gaps not null if the batch is a dump, which replaces its source
   * @param hasStoredTitle see {@link StoredTitles}
   * @param scratch a folder for temporary files
   */
  public LoadSink(
      Consumer<RecordChunk> chunks,
      @Nullable PieceReaders readers,
      @Nullable Consumer<Reject> rejects,
      @Nullable DumpGaps gaps,
      Predicate<String> hasStoredTitle,
      MemoryBudget budget,
      Path scratch) {
    fileOrder = new FileOrder(chunks instanceof BatchWriter writer ? writer : null, scratch);
    this.budget = budget;
    this.chunks = chunks;
    this.readers = readers;
    this.rejects = rejects;
    this.gaps = gaps;
    this.hasStoredTitle = hasStoredTitle;
  }

  /** Has records get digests, and lets these go unparsed. */
  public LoadSink knowing(KnownRecords stored) {
    known = stored;
    return this;
  }

  @Override
  public @Nullable KnownRecords known() {
    return known;
  }

  /** Notes the name of the next file. */
  public void open(String file) {
    if (files.size() < FILES_NAMED) {
      files.add(NameRules.shorten(file, LONGEST_NAME));
    }
  }

  /** The names of the first files. */
  public List<String> files() {
    return files;
  }

  /** The ids of the records without a title for which {@link #wouldReplaceItsStart} said no. */
  public List<String> untitled() {
    return untitled;
  }

  /** What {@code hasStoredTitle} has answered, as bits in hexadecimal, or null for always no. */
  public @Nullable String storedTitles() {
    return storedTitles.isEmpty() ? null : HexFormat.of().formatHex(storedTitles.toByteArray());
  }

  public long rejected() {
    return rejected;
  }

  public @Nullable LossyOriginals lossyOriginals() {
    return lossy;
  }

  @Override
  public void lost(LossyOriginals some) {
    lossy = LossyOriginals.sum(lossy, some);
  }

  @Override
  public Set<String> onceIds() {
    return onceIds;
  }

  @Override
  public LongSet doubtedIds() {
    return doubtedIds;
  }

  @Override
  public Set<HexIds> hexIds() {
    return hexIds;
  }

  @Override
  public void hadBinaryIds() {
    fileHasBinaryIds = true;
  }

  /** The value of {@link Batch#binaryIds} for what has been read. */
  public List<Integer> binaryIds() {
    return hexIds.stream().filter(HexIds::raw).map(HexIds::length).sorted().toList();
  }

  @Override
  public boolean wouldReplaceItsStart(String id) {
    if (lastMarcIds.contains(id)) {
      return true;
    }
    boolean stored = hasStoredTitle.test(id);
    storedTitles.set(titlesAsked++, stored);
    if (stored) {
      return true;
    }
    untitledChars += id.length();
    if (untitledChars > MOST_UNTITLED_CHARS) {
      throw Failure.badInput(
          "the ids of the records without a 245 that start a file or follow damage are over the limit of %d MiB; join or mend the files"
              .formatted(MOST_UNTITLED_CHARS >> 20));
    }
    untitled.add(id);
    return false;
  }

  @Override
  public void endedMarc(String lastId) {
    lastMarcIds.add(lastId);
  }

  @Override
  public void accept(RecordChunk chunk) {
    seen += chunk.rows();
    chunks.accept(chunk);
  }

  @Override
  public MemoryBudget budget() {
    return budget;
  }

  @Override
  public @Nullable PieceReaders readers() {
    return readers;
  }

  @Override
  public void accept(PieceReaders.Read piece) {
    seen += piece.rows();
    RecordSink.super.accept(piece);
  }

  @Override
  public void reject(RejectedRecord record) {
    if (rejects == null) {
      RecordSink.super.reject(record);
    } else {
      rejected++;
      seen++;
      rejects.accept(record.reject());
      if (gaps != null) {
        gaps.add(record);
      }
    }
  }

  @Override
  public void flawed(Reject flaw) {
    if (gaps != null) {
      gaps.flawed(flaw);
    }
  }

  @Override
  public void enclosed(String id) {
    if (gaps != null) {
      gaps.enclosed(id);
    }
  }

  @Override
  public void begins(String file, boolean inArchive) {
    fileOrder.begins(file, inArchive);
  }

  @Override
  public boolean isLatest(OaiHeader header) {
    if (gaps != null) {
      gaps.add(header);
    }
    return fileOrder.isLatest(header);
  }

  @Override
  public void harvested(OaiPage page) {
    RecordVersions.Repeats repeats = fileOrder.add(page);
    if (gaps != null) {
      gaps.add(page, repeats);
    }
  }

  @Override
  public void endedInside(Reject reject) {
    if (gaps != null) {
      throw Failure.badInput(
          reject.message()
              + "; the file looks cut short, and --replace would remove the records that it lacks");
    }
  }

  @Override
  public void endedInZeros(Reject place) {
    if (gaps != null) {
      gaps.flawed(place);
    }
  }

  @Override
  public void endedWithReject(String id) {
    if (chunks instanceof BatchWriter writer) {
      writer.endFileWith(id);
    }
  }

  @Override
  public void endedOpen(String file) {
    if (gaps != null) {
      gaps.endedOpen(file);
    }
  }

  @Override
  public void summed(long checksum) {
    if (gaps != null) {
      gaps.addChecksum(checksum);
    }
  }

  @Override
  public void ended(String file, Format format) {
    // An export that failed leaves an empty file, which must not end a library's holding.
    if (gaps != null && seen == 0 && HEADLESS.contains(format)) {
      throw Failure.badInput(
          file
              + " is empty; leave it out if it is meant to be. To remove all of a source's records, use --replace --max-shrink 100 with a CSV file that has only the header 'id'");
    }
    if (gaps != null) {
      gaps.fileEnded();
    }
    if (chunks instanceof BatchWriter writer) {
      writer.endFile();
    }
    hasMarc |= format.isMarc() && seen > 0;
    hasTextIds |= seen > 0 && !fileHasBinaryIds;
    fileHasBinaryIds = false;
    seen = 0;
  }

  /** Throws BAD_INPUT if the order of files has decided records in a way that was hardly meant. */
  public void checkOrder(BatchWriter finished, ReadOptions options) {
    if (hasTextIds && finished.repeatsIds() && !options.prefixedIds() && !binaryIds().isEmpty()) {
      throw Failure.badInput(
          "an id comes twice in files with binary ids and with text, so two ids could become one"
              + BinaryIds.ADVICE);
    }
    fileOrder.check(finished, options);
  }

  @Override
  public void close() {
    fileOrder.close();
  }

  /** The value of {@link Batch#marcReader} for what has been read. */
  public int marcReader() {
    return hasMarc ? MarcRevisions.READER : Batch.NO_MARC;
  }
}
