package org.evenmatch.generate;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;

/** Writes a night in parts of equal size. A part has one file for each of its sources. */
public final class PartWriter {
  private static final int BUFFER = 1 << 16;
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  /** A file to load with {@code --source}. */
  public record SourceFile(String source, Path path, long records) {}

  private final Night night;
  private final Sources sources;
  private final long positions;
  private final int parts;

  public PartWriter(Night night, int parts) {
    sources = night.sources();
    positions = sources.ranges().total();
    if (parts < 1 || parts > positions) {
      throw Failure.badInput("the number of parts must be from 1 to " + positions);
    }
    this.night = night;
    this.parts = parts;
  }

  /** The sources that have records in a part, which counts from 0. */
  public List<String> sources(int part) {
    return sourcesOf(part).mapToObj(sources::name).toList();
  }

  /** Writes all records of a part. */
  public List<SourceFile> writeRecords(int part, Path folder, boolean gzip) throws IOException {
    return write(part, folder, gzip, false);
  }

  /**
   * Writes the records that the latest night added or changed, and in MARC also its deletions. A
   * source without any gets no file.
   */
  public List<SourceFile> writeChanges(int part, Path folder, boolean gzip) throws IOException {
    return write(part, folder, gzip, true);
  }

  /** Writes what a source's file in this part would hold, and closes the stream. */
  public void print(int part, String source, boolean onlyChanges, boolean gzip, OutputStream out)
      throws IOException {
    int number =
        sourcesOf(part)
            .filter(each -> sources.name(each).equals(source))
            .findFirst()
            .orElseThrow(
                () ->
                    Failure.badInput(
                        "these records have no source '" + source + "'; --sources lists them"));
    write(part, number, onlyChanges, gzip, out);
  }

  /** Writes the ids that the latest night deleted, one a line, for each source that has any. */
  public List<SourceFile> writeDeletedIds(int part, Path folder) throws IOException {
    List<SourceFile> files = new ArrayList<>();
    for (int source : sourcesOf(part).toArray()) {
      List<String> ids =
          slots(part, source)
              .filter(slot -> night.history().isNews(slot) && night.roleAt(slot) == null)
              .mapToObj(slot -> sources.localId(source, slot))
              .toList();
      if (!ids.isEmpty()) {
        String name = sources.name(source);
        Path path = Files.createDirectories(folder).resolve(name + suffix(part) + ".txt");
        files.add(new SourceFile(name, Files.write(path, ids), ids.size()));
      }
    }
    return files;
  }

  /** Writes a CSV file that gives each of a part's records its true entity. */
  public Path writeTruth(int part, Path folder) throws IOException {
    Path path = Files.createDirectories(folder).resolve("entities" + suffix(part) + ".csv");
    try (Writer out = Files.newBufferedWriter(path)) {
      out.write("id,entity_id\n");
      for (int source : sourcesOf(part).toArray()) {
        for (PrimitiveIterator.OfLong slots = slots(part, source).iterator(); slots.hasNext(); ) {
          long slot = slots.nextLong();
          Layout.Role role = night.roleAt(slot);
          if (role != null) {
            out.write(sources.id(slot) + ",e" + role.entity() + "\n");
          }
        }
      }
    }
    return path;
  }

  private List<SourceFile> write(int part, Path folder, boolean gzip, boolean onlyChanges)
      throws IOException {
    Files.createDirectories(folder);
    String extension = (night.profile() == Profile.MARC ? ".mrc" : ".jsonl") + (gzip ? ".gz" : "");
    List<SourceFile> files = new ArrayList<>();
    for (int source : sourcesOf(part).toArray()) {
      Path path = folder.resolve(sources.name(source) + suffix(part) + extension);
      long records = write(part, source, onlyChanges, gzip, Files.newOutputStream(path));
      if (records == 0) {
        Files.delete(path);
      } else {
        files.add(new SourceFile(sources.name(source), path, records));
      }
    }
    return files;
  }

  /** Returns the number of records and deletions. */
  private long write(int part, int source, boolean onlyChanges, boolean gzip, OutputStream target)
      throws IOException {
    String name = sources.name(source);
    boolean marc = night.profile() == Profile.MARC;
    long records = 0;
    try (OutputStream out = new BufferedOutputStream(gzip ? new FastGzip(target) : target, BUFFER);
        JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), out)) {
      for (PrimitiveIterator.OfLong slots = slots(part, source).iterator(); slots.hasNext(); ) {
        long slot = slots.nextLong();
        if (onlyChanges && !night.history().isNews(slot)) {
          continue;
        }
        Layout.Role role = night.roleAt(slot);
        if (role == null && !(marc && onlyChanges)) {
          continue;
        }
        String id = sources.localId(source, slot);
        if (role == null) {
          out.write(MarcCataloguer.deletion(id));
        } else if (marc) {
          out.write(night.describeInMarc(role, name, id));
        } else {
          writeLine(json, id, night.describe(role));
        }
        records++;
      }
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
    return records;
  }

  private IntStream sourcesOf(int part) {
    Ranges ranges = sources.ranges();
    return IntStream.rangeClosed(ranges.find(start(part)), ranges.find(start(part + 1) - 1));
  }

  /** Each of a source's positions in a part, followed by its spare. */
  private LongStream slots(int part, int source) {
    long first = Math.max(sources.ranges().start(source), start(part));
    long end = Math.min(sources.ranges().end(source), start(part + 1));
    return LongStream.range(2 * first, 2 * end).map(i -> i / 2 + i % 2 * positions);
  }

  private static void writeLine(JsonGenerator json, String id, Book book) {
    json.writeStartObject();
    json.writeStringProperty("id", id);
    writeField(json, "title", book.title());
    writeField(json, "author", book.author());
    writeField(json, "publisher", book.publisher());
    writeField(json, "year", book.year());
    writeField(json, "pages", book.pages());
    json.writeArrayPropertyStart("isbn");
    book.isbns().forEach(json::writeString);
    json.writeEndArray();
    writeField(json, "oclc", book.oclc());
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeField(JsonGenerator json, String name, @Nullable Object value) {
    switch (value) {
      case null -> json.writeNullProperty(name);
      case Integer number -> json.writeNumberProperty(name, number);
      default -> json.writeStringProperty(name, value.toString());
    }
  }

  private long start(int part) {
    return positions * part / parts;
  }

  private String suffix(int part) {
    return "-part" + Sources.padded(part, parts);
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
