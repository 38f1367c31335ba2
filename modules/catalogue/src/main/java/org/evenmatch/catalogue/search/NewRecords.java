package org.evenmatch.catalogue.search;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** All records of some files, in memory. They may share an id, or have none. */
public final class NewRecords {
  static final int MOST_RECORDS = 10_000;
  private static final int MOST_BYTES = 16 << 20;
  public static final int MOST_FILE_BYTES = 128 << 20;

  /** Rules for MARC expect a source before each id. */
  private static final String NO_SOURCE = "new:";

  /** What a column takes beside its values, which counts if each record has a file of its own. */
  private static final long COLUMN_BYTES = 200;

  /** A file that has records. Of its columns, the chunks may have only some. */
  record InputFile(String name, boolean isMarc, Set<String> columns, List<RecordChunk> chunks) {}

  /** Held for as long as the request lasts. */
  private final WorkingMemory columns = new WorkingMemory("matching the records of so many files");

  private final Predicate<String> kept;
  private final ReadOptions options;
  private final List<InputFile> files = new ArrayList<>();
  private final List<String> ids = new ArrayList<>();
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

  /** Keeps only the fields that a publication's job needs. */
  public NewRecords(ReadOptions options, MatchTarget target) {
    this(options, neededFor(target.tools.loadedFields()));
  }

  private NewRecords(ReadOptions options, Predicate<String> kept) {
    this.kept = kept;
    this.options = options;
  }

  private static Predicate<String> neededFor(Set<String> read) {
    return name -> read.contains(name) || BriefRecords.SOURCES.contains(name);
  }

  /** Adds a file. Refuses an unreadable record, and stops reading once a limit is passed. */
  public void read(String name, InputStream in, Path tempDir, MemoryBudget budget)
      throws IOException {
    RecordFiles.read(name, new Limited(in), options, tempDir, new Sink(budget));
  }

  private final class Sink implements RecordSink {
    private final MemoryBudget budget;
    private final Set<String> names = new HashSet<>();
    private final List<RecordChunk> chunks = new ArrayList<>();
    private final BitSet skipped = new BitSet();

    Sink(MemoryBudget budget) {
      this.budget = budget;
    }

    @Override
    public void continued(int row) {
      skipped.set(row);
    }

    @Override
    public void accept(RecordChunk chunk) {
      count(chunk);
      skipped.or(chunk.deletions());
      int[] asked = IntStream.range(0, chunk.rows()).filter(row -> !skipped.get(row)).toArray();
      skipped.clear();
      if (asked.length > 0) {
        columns.add(2 * COLUMN_BYTES * (1 + chunk.fields().size()));
        names.addAll(chunk.fields().keySet());
        chunks.add(keep(chunk, asked));
      }
    }

    @Override
    public void ended(String file, Format format) {
      if (!chunks.isEmpty()) {
        files.add(new InputFile(file, format.isMarc(), Set.copyOf(names), List.copyOf(chunks)));
      }
      names.clear();
      chunks.clear();
    }

    @Override
    public boolean needsIds() {
      return false;
    }

    @Override
    public boolean needsSource() {
      return false;
    }

    @Override
    public MemoryBudget budget() {
      return budget;
    }
  }

  private void count(RecordChunk chunk) {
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
  }

  private RecordChunk keep(RecordChunk chunk, int[] asked) {
    boolean marc = chunk.originals().heldBytes() > 0;
    String prefix = marc && options.source() == null ? NO_SOURCE : "";
    List<List<String>> forJob = new ArrayList<>();
    for (int row : asked) {
      String id = chunk.ids().text(row);
      ids.add(id.equals(sourcePrefix() + RecordSink.NO_ID) ? sourcePrefix() : id);
      forJob.add(List.of(prefix + (lacksId(ids.size() - 1) ? placed(ids.size() - 1) : id)));
    }
    Map<String, Column> fields = new LinkedHashMap<>();
    chunk.fields().keySet().stream()
        .filter(kept)
        .forEach(name -> fields.put(name, chunk.field(name).select(asked, 0, asked.length)));
    return new RecordChunk(Column.of(forJob), fields, new BitSet());
  }

  List<InputFile> files() {
    return files;
  }

  /** What the answer calls each record: its id, and its place if the id is missing or repeated. */
  List<String> names() {
    Map<String, Long> uses =
        ids.stream().collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    List<String> names = new ArrayList<>(ids);
    for (int record = 0; record < ids.size(); record++) {
      if (lacksId(record) || uses.getOrDefault(ids.get(record), 0L) > 1) {
        String name = placed(record);
        while (uses.containsKey(name)) {
          name += "#";
        }
        names.set(record, name);
      }
    }
    return names;
  }

  private boolean lacksId(int record) {
    return ids.get(record).equals(sourcePrefix());
  }

  private String placed(int record) {
    return ids.get(record) + "#" + (record + 1);
  }

  private String sourcePrefix() {
    return options.source() == null ? "" : options.source() + ":";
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
