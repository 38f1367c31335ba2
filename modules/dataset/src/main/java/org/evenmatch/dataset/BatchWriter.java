package org.evenmatch.dataset;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Stores a stream of chunks as a batch, in bounded memory. While the caller parses, other threads
 * compress and save segments and sort each one's ids into a run. The runs become the index.
 */
public final class BatchWriter implements Consumer<RecordChunk>, AutoCloseable {
  /** Each file has its own limit, but all names of a batch are held, here and by every voter. */
  private static final int MOST_FIELDS = 100_000;

  private static final int MOST_NAME_BYTES = 4 << 20;

  private record Written(List<Segment> segments, List<IndexFile> run, int firstRow, IdRange ids) {}

  private record Merged(List<IndexFile> index, int displaced) {}

  private final FileSink sink;
  private final RunSpool spool;
  private final ChunkSlots slots;
  private final ExecutorService threads = ComputeThreads.executor();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Map<Integer, Written> written = Collections.synchronizedMap(new TreeMap<>());
  private final Map<String, Long> fieldBytes = new LinkedHashMap<>();
  private final ChunkJoiner joiner = new ChunkJoiner(this::start);
  private int started;
  private long nameBytes;
  private long idBytes;
  private int rows;
  private int deletions;
  private volatile boolean repeatsIds;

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
    this.sink = sink;
    this.spool = new RunSpool(scratch);
    this.slots = slots;
  }

  /** Takes the next chunk, which must not change afterwards. */
  @Override
  public void accept(RecordChunk chunk) {
    checkRoom(chunk.rows());
    idBytes += Chunks.rawBytes(chunk.ids());
    chunk.fields().forEach((name, column) -> countField(name, Chunks.rawBytes(column)));
    joiner.add(chunk);
  }

  /** Takes the next chunk, whose segment is stored already. */
  public void append(StoredChunk chunk) {
    int firstRow = count(chunk.rows(), chunk.entries(), chunk.idBytes(), chunk.fieldBytes());
    written.put(started++, spooled(chunk, firstRow));
  }

  /** Takes the entries of a stored batch that has some. Its segments stay where they are. */
  public void append(Batch batch, FileSource files) {
    int firstRow =
        count(batch.rows(), batch.rows() + batch.deletions(), batch.idBytes(), batch.fieldBytes());
    List<IndexFile> run =
        batch.index().stream().map(file -> spooled(file, file.part().read(files))).toList();
    written.put(
        started++,
        new Written(batch.segments(), run, firstRow, Objects.requireNonNull(batch.ids())));
  }

  /** Counts entries that are stored already, and returns the number of their first row. */
  private int count(int moreRows, int entries, long moreIdBytes, Map<String, Long> moreBytes) {
    checkRoom(entries);
    joiner.flush();
    idBytes += moreIdBytes;
    moreBytes.forEach(this::countField);
    rows += moreRows;
    deletions += entries - moreRows;
    return rows - moreRows;
  }

  /** Stores the index and waits for every file. */
  public Batch finish(@Nullable String source, boolean replaces) {
    joiner.flush();
    threads.close();
    Parallel.rethrow(failure.get());
    if (written.size() < started) {
      throw Failure.notNow("interrupted");
    }
    List<List<IndexFile>> runs = written.values().stream().map(Written::run).toList();
    int[] firstRows = written.values().stream().mapToInt(Written::firstRow).toArray();
    int slices = Math.clamp((rows + deletions) / IndexFile.MAX_ENTRIES, 1, slots.count());
    List<Merged> merged =
        Parallel.compute(
            IntStream.range(0, slices).boxed().toList(),
            slices,
            slice -> {
              slots.take();
              try {
                return merge(runs, firstRows, HashRange.slice(slice, slices));
              } finally {
                slots.release();
              }
            });
    return new Batch(
        source,
        replaces,
        written.values().stream().flatMap(part -> part.segments().stream()).toList(),
        merged.stream().flatMap(part -> part.index().stream()).toList(),
        written.values().stream().map(Written::ids).reduce(IdRange::span).orElse(null),
        idBytes,
        fieldBytes,
        rows,
        deletions,
        merged.stream().mapToInt(Merged::displaced).sum());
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
    int firstRow = rows;
    deletions += chunk.deletions().cardinality();
    rows += chunk.rows() - chunk.deletions().cardinality();
    threads.execute(
        () -> {
          try {
            written.put(number, spooled(StoredChunk.write(chunk, sink), firstRow));
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          } finally {
            slots.release();
          }
        });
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

  private Written spooled(StoredChunk chunk, int firstRow) {
    return new Written(
        chunk.segment() == null ? List.of() : List.of(chunk.segment()),
        List.of(spooled(chunk.index(), chunk.indexBytes())),
        firstRow,
        chunk.ids());
  }

  private IndexFile spooled(IndexFile index, byte[] content) {
    return index.at(new Part(spool.save(content, content.length), null));
  }

  private Merged merge(List<List<IndexFile>> runs, int[] firstRows, HashRange range) {
    IndexWriter index = new IndexWriter(sink, (long) rows + deletions);
    int[] displaced = {0};
    IndexMerge.run(
        spool,
        runs,
        range,
        (id, run, position, latest) -> {
          index.add(id, IndexFile.deletionPosition(firstRows[run]) + position);
          if (!latest) {
            repeatsIds = true;
            displaced[0] += IndexFile.holdsRow(position) ? 1 : 0;
          }
        });
    return new Merged(index.finish(), displaced[0]);
  }
}
