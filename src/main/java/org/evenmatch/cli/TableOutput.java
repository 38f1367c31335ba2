package org.evenmatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.evenmatch.client.Export;
import org.evenmatch.format.TableFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a table of results goes, and the writing of it. */
final class TableOutput {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, jsonl, parquet, or spreadsheet (CSV in which no value becomes a formula)."
              + " Default: by the extension of --out, Parquet for a folder, else CSV.")
  private @Nullable String format;

  @Option(
      names = "--out",
      paramLabel = "PATH",
      description =
          "The file to write. A path that ends in / or names an empty folder gets a folder of"
              + " parts, written in parallel. Either appears whole or not at all.")
  private @Nullable String out;

  TableFormat format() {
    if (format != null) {
      return TableFormat.named(format);
    }
    if (toFolder()) {
      return TableFormat.PARQUET;
    }
    return Arrays.stream(TableFormat.values())
        .filter(known -> out != null && out.endsWith(known.extension()))
        .findFirst()
        .orElse(TableFormat.CSV);
  }

  void write(Export export) throws IOException {
    if (out == null || out.equals("-") || out.equals("/dev/stdout")) {
      export.writeTo(new StandardOutput());
      return;
    }
    Path path = Path.of(out);
    if (toFolder()) {
      try (Draft draft = Draft.folder(path)) {
        int parts = export.writeInto(draft.path());
        draft.publish();
        Display.note("Wrote " + parts + (parts == 1 ? " part" : " parts") + " into " + out);
      }
    } else if (Files.exists(path) && !Files.isRegularFile(path)) {
      // A pipe or a device, which must not be replaced.
      writeFile(export, path);
    } else {
      save(export, path);
    }
  }

  /** Writes a table into a file that appears whole or not at all. */
  static void save(Export export, Path path) throws IOException {
    try (Draft draft = Draft.file(path)) {
      writeFile(export, draft.path());
      draft.publish();
    }
  }

  private static void writeFile(Export export, Path path) throws IOException {
    try (OutputStream file = Files.newOutputStream(path)) {
      export.writeTo(file);
    }
  }

  private boolean toFolder() {
    return out != null && (out.endsWith("/") || Files.isDirectory(Path.of(out)));
  }

  /** Reports the faults that {@code System.out} swallows. */
  private static final class StandardOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      System.out.write(bytes, from, length);
      if (System.out.checkError()) {
        throw new Main.OutputLost();
      }
    }
  }
}
