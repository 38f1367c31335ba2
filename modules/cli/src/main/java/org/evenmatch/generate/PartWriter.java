package org.evenmatch.generate;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;

/**
 * Writes a night in parts of equal size. A part has one JSON Lines file for each of its sources.
 */
public final class PartWriter {
  private static final int BUFFER = 1 << 16;
  private static final JsonFactory JSON = JsonFactory.builder().rootValueSeparator("").build();

  /** A file to load with {@code --source}. */
  public record SourceFile(String source, Path path, long records) {}

  private final Night night;
  private final int parts;

  public PartWriter(Night night, int parts) {
    if (parts < 1 || parts > night.records()) {
      throw Failure.badInput("the number of parts must be from 1 to " + night.records());
    }
    this.night = night;
    this.parts = parts;
  }

  /** Writes all records of a part, which counts from 0. */
  public List<SourceFile> writeRecords(int part, Path folder, boolean gzip) throws IOException {
    return write(part, folder, gzip, _ -> true);
  }

  /** Writes only a part's changed records. A source without any gets no file. */
  public List<SourceFile> writeChanges(int part, Path folder, boolean gzip) throws IOException {
    return write(part, folder, gzip, role -> role.copy().changed());
  }

  /** Writes a CSV file that gives each of a part's records its true entity. */
  public Path writeTruth(int part, Path folder) throws IOException {
    Path path = Files.createDirectories(folder).resolve("entities" + suffix(part) + ".csv");
    try (Writer out = Files.newBufferedWriter(path)) {
      out.write("id,entity_id\n");
      for (long position = start(part); position < start(part + 1); position++) {
        out.write(night.sources().id(position) + ",e" + night.roleAt(position).entity() + "\n");
      }
    }
    return path;
  }

  private List<SourceFile> write(int part, Path folder, boolean gzip, Predicate<Layout.Role> wanted)
      throws IOException {
    Files.createDirectories(folder);
    Ranges ranges = night.sources().ranges();
    List<SourceFile> files = new ArrayList<>();
    for (int source = ranges.find(start(part)); ranges.start(source) < start(part + 1); source++) {
      String name = night.sources().name(source);
      Path path = folder.resolve(name + suffix(part) + (gzip ? ".jsonl.gz" : ".jsonl"));
      long end = Math.min(ranges.end(source), start(part + 1));
      long records = 0;
      try (JsonGenerator json =
          JSON.createGenerator(ObjectWriteContext.empty(), open(path, gzip))) {
        for (long position = Math.max(ranges.start(source), start(part));
            position < end;
            position++) {
          Layout.Role role = night.roleAt(position);
          if (wanted.test(role)) {
            writeLine(json, night.sources().localId(source, position), night.describe(role));
            records++;
          }
        }
      } catch (JacksonIOException e) {
        throw e.getCause();
      }
      if (records == 0) {
        Files.delete(path);
      } else {
        files.add(new SourceFile(name, path, records));
      }
    }
    return files;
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

  private static OutputStream open(Path path, boolean gzip) throws IOException {
    OutputStream file = Files.newOutputStream(path);
    return new BufferedOutputStream(gzip ? new FastGzip(file) : file, BUFFER);
  }

  private long start(int part) {
    return night.records() * part / parts;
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
