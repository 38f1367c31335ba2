package org.evenmatch.catalogue.search;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** The records of some files, as a load of those files would leave them, in memory. */
public final class NewRecords {
  static final int MOST_RECORDS = 10_000;
  private static final int MOST_BYTES = 16 << 20;
  public static final int MOST_FILE_BYTES = 128 << 20;

  /** Rules for MARC expect a source before each id. */
  private static final String NO_SOURCE = "new:";

  /** What a column takes beside its values, which counts if each record has a file of its own. */
  private static final long COLUMN_BYTES = 200;

  private record Place(int chunk, int row) {}

  /** Held for as long as the request lasts. */
  private final WorkingMemory columns = new WorkingMemory("matching the records of so many files");

  private final Predicate<String> kept;
  private final ReadOptions options;
  private final List<RecordChunk> chunks = new ArrayList<>();
  private final Map<String, Place> latest = new LinkedHashMap<>();
  private long rows;
  private long bytes;
  private long fileBytes;

  /** A Parquet or zip file is spooled whole before its first record is counted. */
  private final class Limited extends ProxyInputStream {
    Limited(InputStream in) {
      super(in);
    }

    @Override
    protected void afterRead(int count) {
      fileBytes += Math.max(0, count);
      if (fileBytes > MOST_FILE_BYTES) {
        throw filesTooLong();
      }
    }
  }

  public NewRecords(ReadOptions options) {
    this(options, _ -> true);
  }

  /** Keeps only the fields that a publication's job reads. */
  public NewRecords(ReadOptions options, PublishedRecords published) {
    this(options, published.rules().job().loadedFields()::contains);
  }

  private NewRecords(ReadOptions options, Predicate<String> kept) {
    this.kept = kept;
    this.options = options;
  }

  /** Adds a file. Refuses an unreadable record, and stops reading once a limit is passed. */
  public void read(String name, InputStream in, Path tempDir, MemoryBudget budget)
      throws IOException {
    RecordSink sink =
        new RecordSink() {
          @Override
          public void accept(RecordChunk chunk) {
            add(chunk);
          }

          @Override
          public boolean needsSource() {
            return false;
          }

          @Override
          public MemoryBudget budget() {
            return budget;
          }
        };
    RecordFiles.read(name, new Limited(in), options, tempDir, sink);
  }

  private void add(RecordChunk chunk) {
    rows += chunk.rows();
    bytes +=
        chunk.ids().writtenBytes()
            + chunk.fields().values().stream().mapToLong(Column::writtenBytes).sum();
    if (rows > MOST_RECORDS) {
      throw tooMuch(MOST_RECORDS, "records");
    }
    if (bytes > MOST_BYTES) {
      throw tooMuch(MOST_BYTES >> 20, "MiB of fields");
    }
    boolean marc = chunk.originals().heldBytes() > 0;
    String prefix = marc && options.source() == null ? NO_SOURCE : "";
    List<List<String>> ids = new ArrayList<>();
    for (int row = 0; row < chunk.rows(); row++) {
      String id = chunk.ids().text(row);
      ids.add(List.of(prefix + id));
      latest.remove(id);
      if (!chunk.deletions().get(row)) {
        latest.put(id, new Place(chunks.size(), row));
      }
    }
    if (chunk.rows() > 0) {
      Map<String, Column> fields = new LinkedHashMap<>();
      chunk.fields().keySet().stream()
          .filter(kept)
          .forEach(name -> fields.put(name, chunk.field(name)));
      columns.add(2 * COLUMN_BYTES * (1 + fields.size()));
      chunks.add(new RecordChunk(Column.of(ids), fields, new BitSet()));
    }
  }

  /** The last version of each record, in the order of the files. */
  List<RecordChunk> live() {
    Map<Integer, List<Place>> byChunk =
        latest.values().stream()
            .collect(Collectors.groupingBy(Place::chunk, TreeMap::new, Collectors.toList()));
    return byChunk.entrySet().stream()
        .map(
            each ->
                Chunks.select(
                    chunks.get(each.getKey()),
                    each.getValue().stream().mapToInt(Place::row).sorted().toArray()))
        .toList();
  }

  /** The ids of the {@link #live} records, as the user knows them. */
  List<String> ids() {
    return List.copyOf(latest.keySet());
  }

  /** What the records take, without their MARC originals. */
  long bytes() {
    return bytes;
  }

  public static Failure filesTooLong() {
    return tooMuch(MOST_FILE_BYTES >> 20, "MiB of files");
  }

  static Failure tooMuch(long limit, String what) {
    return Failure.badInput(
        String.format(
            Locale.ROOT,
            "match is limited to %,d %s; send fewer records at a time, or load them and run a job",
            limit,
            what));
  }
}
