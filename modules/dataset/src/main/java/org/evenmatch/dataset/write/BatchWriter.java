package org.evenmatch.dataset.write;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FileEnds;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Stores a stream of chunks as a batch, in bounded memory. While the caller parses, other threads
 * compress and save segments and sort each one's ids into a run. The runs become the index.
 *
 * <p>A dump stores only the records that are not among its {@link ReusableRows}.
 */
public final class BatchWriter implements Consumer<RecordChunk>, AutoCloseable {
  /** Each file has its own limit, but all names of a batch are held, here and by every voter. */
  private static final int MOST_FIELDS = 100_000;

  private static final int MOST_NAME_BYTES = 4 << 20;

  /**
   * A chunk, whose new rows are in a segment of its own, or else in the pool from {@code pooledAt}
   * on.
   */
  private record Written(@Nullable Segment segment, int pooledAt, IndexFile run, IdRange ids) {}

  private record Merged(List<IndexFile> index, int displaced) {}

  private final FileSink sink;
  private final RunSpool spool;
  private final ChunkSlots slots;
  private final @Nullable ReusableRows reusable;
  private final RowPool pool;
  private final ExecutorService threads = ComputeThreads.executor();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Map<Integer, Written> written = Collections.synchronizedMap(new TreeMap<>());
  private final Map<String, Long> fieldBytes = new LinkedHashMap<>();
  private final ChunkJoiner joiner = new ChunkJoiner(this::start);
  private final BitSet doubts = new BitSet();
  private final FileOverlaps files;
  private FileOverlaps.@Nullable Overlap overlap;
  private final FileEnds.Builder ends = new FileEnds.Builder();
  private final SourcePrefixes.Sample doubled = new SourcePrefixes.Sample();
  private @Nullable Long lastRecord;
  private Executor chunkWriter = threads;
  private Consumer<Column> watcher = _ -> {};
  private int started;
  private long nameBytes;
  private long idBytes;
  private int rows;
  private int deletions;
  private volatile boolean repeatsIds;
  private volatile boolean repeatsAcrossDoubt;

  /**
   * Starts a batch.
   *
   * @param scratch a folder for temporary files
   * @param atOnce how many chunks may be on their way to the store
   */
  public BatchWriter(FileSink sink, Path scratch, int atOnce) {
    this(sink, scratch, new ChunkSlots(atOnce));
  }

  /** Starts a batch that shares its slots with others. */
  public BatchWriter(FileSink sink, Path scratch, ChunkSlots slots) {
    this(sink, scratch, slots, null);
  }

  /** The same for a batch that may replace those of the {@code reusable} rows. */
  public BatchWriter(
      FileSink sink, Path scratch, ChunkSlots slots, @Nullable ReusableRows reusable) {
    this.reusable = reusable;
    this.pool = new RowPool(sink);
    this.sink = sink;
    this.spool = new RunSpool(scratch);
    this.files = new FileOverlaps(spool);
    this.slots = slots;
  }

  /** Shows it the ids of each chunk that is not stored yet, with those that are deleted. */
  public void watchIds(Consumer<Column> ids) {
    watcher = ids;
  }

  /** Takes the next chunk, which must not change afterwards. */
  @Override
  public void accept(RecordChunk chunk) {
    checkRoom(chunk.rows());
    watcher.accept(chunk.ids());
    idBytes += Chunks.rawBytes(chunk.ids());
    ReusableRows.fieldBytes(chunk, reusable).forEach(this::countField);
    noteLast(StoredChunk.lastRecord(chunk));
    joiner.add(chunk);
  }

  /** Takes the next chunk, whose segment is stored already. */
  public void append(StoredChunk chunk) {
    checkRoom(chunk.entries());
    joiner.flush();
    idBytes += chunk.idBytes();
    chunk.fieldBytes().forEach(this::countField);
    files.addChunk(rows + deletions);
    rows += chunk.rows();
    deletions += chunk.entries() - chunk.rows();
    noteLast(chunk.lastRecord());
    written.put(started++, spooled(chunk));
  }

  /** Notes that a record which it was not given ended a file. */
  public void endFileWith(String id) {
    byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
    ends.add(IdHash.of(utf8, 0, utf8.length).brief());
  }

  /** Notes that a file has given all its chunks. */
  public void endFile() {
    if (lastRecord != null) {
      ends.add(lastRecord);
      lastRecord = null;
    }
  }

  /** The records that it takes unparsed. */
  public KnownRecords known(boolean replaces) {
    return Objects.requireNonNullElse(
        reusable, replaces ? KnownRecords.FIRST_DUMP : KnownRecords.NONE);
  }

  /** Stores the index and waits for every file. */
  public Batch finish(@Nullable String source, boolean replaces) {
    // For each of thousands of tiny sources, a new thread would cost as much as the chunk.
    chunkWriter = started == 0 ? Runnable::run : threads;
    joiner.flush();
    threads.close();
    Parallel.rethrow(failure.get());
    if (written.size() < started) {
      throw Failure.notNow("interrupted");
    }
    if (reusable != null && !replaces) {
      throw new IllegalStateException("a snapshot would list the reused segments twice");
    }
    List<Written> chunks = List.copyOf(written.values());
    List<Segment> segments =
        chunks.stream().flatMap(chunk -> Stream.ofNullable(chunk.segment())).toList();
    List<List<IndexFile>> runs = chunks.stream().map(chunk -> List.of(chunk.run())).toList();
    int[] firstRows = firstRows(chunks, segments.stream().mapToInt(Segment::rows).sum());
    DumpLayout layout =
        reusable == null ? null : new DumpLayout(reusable, segments, pool, sink, spool, slots);
    int slices = Math.clamp((rows + deletions) / IndexFile.MAX_ENTRIES, 1, slots.count());
    List<Merged> merged =
        slots.compute(
            slices, slice -> merge(runs, firstRows, HashRange.slice(slice, slices), layout));
    List<IndexFile> index = merged.stream().flatMap(part -> part.index().stream()).toList();
    int displaced = merged.stream().mapToInt(Merged::displaced).sum();
    overlap = files.find(runs, deletions, displaced);
    long bytes = idBytes + fieldBytes.values().stream().mapToLong(Long::longValue).sum();
    DumpLayout.Stored stored =
        layout == null
            ? new DumpLayout.Stored(segments, index, null)
            : layout.finish(index, slices, bytes / Math.max(1, rows));
    return new Batch(
        source,
        replaces,
        stored.segments(),
        stored.index(),
        chunks.stream().map(Written::ids).reduce(IdRange::span).orElse(null),
        idBytes,
        fieldBytes,
        rows,
        deletions,
        displaced,
        Batch.NO_MARC,
        stored.omissions(),
        ends.store(sink),
        null,
        null);
  }

  /** Notes that the next rows are another file's, for {@link #overlap}. */
  public void beginFile(String name) {
    files.begin(name, rows + deletions + joiner.pendingRows());
  }

  /** See {@link FileOverlaps#markHarvested}. */
  public void markHarvested(boolean renews) {
    files.markHarvested(renews);
  }

  /** A file of the finished batch most of whose records later files displace. */
  public FileOverlaps.@Nullable Overlap overlap() {
    return overlap;
  }

  /** Notes that the next rows may be meant to come before some earlier ones. */
  public void doubtOrder() {
    joiner.flush();
    doubts.set(started);
  }

  /** Whether the finished batch has an id on both sides of such a place. */
  public boolean repeatsAcrossDoubt() {
    return repeatsAcrossDoubt;
  }

  /** Some of the finished batch's ids that have its source's prefix twice. */
  public List<String> doubledIds(@Nullable String source) {
    return doubled.of(source);
  }

  /** Whether the finished batch has an id twice, in rows or deletions. */
  public boolean repeatsIds() {
    return repeatsIds;
  }

  @Override
  public void close() {
    threads.close();
    spool.close();
  }

  private void start(RecordChunk chunk) {
    Parallel.rethrow(failure.get());
    slots.take();
    int number = started++;
    Runnable byFile = files.addChunk(rows + deletions, chunk);
    deletions += chunk.deletions().cardinality();
    rows += chunk.rows() - chunk.deletions().cardinality();
    chunkWriter.execute(
        () -> {
          try {
            byFile.run();
            written.put(number, spooled(StoredChunk.write(chunk, sink, reusable)));
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          } finally {
            slots.release();
          }
        });
  }

  private void noteLast(@Nullable Long record) {
    lastRecord = record == null ? lastRecord : record;
  }

  private void countField(String name, long bytes) {
    nameBytes += fieldBytes.containsKey(name) ? 0 : name.getBytes(StandardCharsets.UTF_8).length;
    fieldBytes.merge(name, bytes, Long::sum);
    if (fieldBytes.size() > MOST_FIELDS || nameBytes > MOST_NAME_BYTES) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "the batch's files are over the limit of %,d different field names, or %d MiB of them; give them the same columns, or split the load",
              MOST_FIELDS,
              MOST_NAME_BYTES >> 20));
    }
  }

  private void checkRoom(int more) {
    if ((long) rows + deletions + joiner.pendingRows() + more > Batch.MAX_ROWS) {
      throw Failure.badInput("a batch holds at most " + Batch.MAX_ROWS + " rows; split the load");
    }
  }

  private Written spooled(StoredChunk chunk) {
    doubled.addAll(chunk.doubledIds());
    StoredChunk.Few few = chunk.few();
    byte[] run = chunk.indexBytes();
    return new Written(
        chunk.segment(),
        few == null ? 0 : pool.add(few.chunk()),
        chunk.index().at(new Part(spool.save(run, run.length), null)),
        chunk.ids());
  }

  /**
   * The number of each chunk's first new row. The pool's rows follow those of all other segments.
   */
  private int[] firstRows(List<Written> chunks, int poolStart) {
    int[] firstRows = new int[chunks.size()];
    for (int i = 0, next = 0; i < firstRows.length; i++) {
      Segment own = chunks.get(i).segment();
      firstRows[i] = own != null || reusable == null ? next : poolStart + chunks.get(i).pooledAt();
      next += own == null ? 0 : own.rows();
    }
    return firstRows;
  }

  /** Stores a slice of the index, or spools that slice of a layout's winners. */
  private Merged merge(
      List<List<IndexFile>> runs, int[] firstRows, HashRange range, @Nullable DumpLayout layout) {
    IndexWriter index = new IndexWriter(layout == null ? sink : spool, (long) rows + deletions);
    int[] displaced = {0};
    int[] nextDoubt = {-1};
    IndexMerge.run(
        spool,
        runs,
        range,
        (id, run, inChunk, latest) -> {
          int position =
              inChunk < 0 ? inChunk : IndexFile.deletionPosition(firstRows[run]) + inChunk;
          if (layout == null) {
            index.add(id, position);
          } else if (latest) {
            index.add(id, position);
            layout.keep(position);
          }
          if (nextDoubt[0] >= 0 && run >= nextDoubt[0]) {
            repeatsAcrossDoubt = true;
          }
          nextDoubt[0] = latest ? -1 : doubts.nextSetBit(run + 1);
          if (!latest) {
            repeatsIds = true;
            displaced[0] += position < 0 || IndexFile.holdsRow(position) ? 1 : 0;
          }
        });
    return new Merged(index.finish(), displaced[0]);
  }
}
