package org.evenmatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.AtomicOutput;
import org.evenmatch.cli.output.Display;
import org.evenmatch.cli.output.OpenOutputs;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.Export;
import org.evenmatch.client.RecordsRead;
import org.evenmatch.format.Format;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.storage.BucketFolder;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a table of results goes, and the writing of it. */
final class TableOutput {
  private static final Pattern UNWRITABLE =
      Pattern.compile("(?is).*\\.(parquet\\.gz|tar\\.gz|tgz|tar|zip|bz2|xz|zst|7z|xlsx?|ods)");

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, tsv, jsonl, json, parquet, or spreadsheet (CSV in which no value becomes a formula)."
              + " Default: by the extension of --out, Parquet for a folder, else CSV.")
  private @Nullable String format;

  @Option(
      names = "--out",
      paramLabel = "PATH",
      converter = InputPaths.Checked.class,
      description =
          "The file or s3:// URL to write, gzipped if it ends in .gz. A path that ends in / or names an empty folder gets a folder of"
              + " parts, written in parallel. Either appears whole or not at all.")
  private @Nullable String out;

  /** The format to write. Refuses a name that promises another kind of file. */
  TableFormat format() {
    return format(TableFormat::named, TableFormat::ofFile);
  }

  private <F> F format(Function<String, F> named, Function<String, F> ofFile) {
    if (out == null || toFolder()) {
      return named.apply(format != null ? format : out == null ? "csv" : "parquet");
    }
    requireWritable(out);
    if (format != null) {
      return named.apply(format);
    }
    return OpenOutputs.isOne(Path.of(out)) && Format.find(out).isEmpty()
        ? named.apply("csv")
        : ofFile.apply(out);
  }

  /** The same for a command that also writes MARC. */
  OutputFormat recordFormat() {
    return format(OutputFormat::named, OutputFormat::ofFile);
  }

  static void requireWritable(String name) {
    if (UNWRITABLE.matcher(name).matches()) {
      throw Failure.badInput(
          name
              + ": a table cannot be written with this extension; use one such as .csv, .csv.gz or .parquet");
    }
  }

  /** Writes the records that a call stores. */
  void writeRecords(Client client, ApiCall parts, OutputFormat form) throws IOException {
    RecordsRead.write(client, parts, form, appearsWhole(), this::write);
  }

  private boolean appearsWhole() {
    return out != null
        && !isStandard(out)
        && (BucketUrl.isOne(out) || !OpenOutputs.isOne(Path.of(out)));
  }

  private static boolean isStandard(String name) {
    return name.equals("-") || name.equals("/dev/stdout");
  }

  void write(Export export) throws IOException {
    if (out == null || isStandard(out)) {
      export.writeTo(new StandardOutput());
      return;
    }
    if (BucketUrl.isOne(out)) {
      upload(export, BucketUrl.parse(out));
      return;
    }
    Path path = Path.of(out);
    if (toFolder()) {
      try (AtomicOutput output = AtomicOutput.folder(path)) {
        int parts = export.writeInto(output.path());
        output.publish();
        noteParts(parts);
      }
    } else if (OpenOutputs.isOne(path)) {
      writeFile(export::writeTo, OpenOutputs.open(path), path);
    } else {
      save(export, path);
    }
  }

  private void upload(Export export, BucketUrl url) throws IOException {
    if (url.isFolder()) {
      try (BucketFolder folder = new BucketFolder(new BucketStore(url, System.getenv()))) {
        int parts = export.writeInto(folder::write);
        folder.publish();
        noteParts(parts);
      }
    } else {
      new BucketStore(url.root(), System.getenv())
          .write(url.key(), object -> writeFile(export::writeTo, object, Path.of(url.key())));
    }
  }

  private void noteParts(int parts) {
    Display.note("Wrote " + parts + (parts == 1 ? " part" : " parts") + " into " + out);
  }

  /** Writes a table into a file that appears whole or not at all. */
  private static void save(Export export, Path path) throws IOException {
    try (AtomicOutput output = AtomicOutput.file(path)) {
      writeFile(export::writeTo, Files.newOutputStream(output.path()), path);
      output.publish();
    }
  }

  /** Closes the stream. */
  static void writeFile(Consumer<OutputStream> table, OutputStream file, Path finalName)
      throws IOException {
    boolean gzip = finalName.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    try (file) {
      if (gzip) {
        GzipParameters fast = new GzipParameters();
        fast.setCompressionLevel(Deflater.BEST_SPEED);
        fast.setBufferSize(1 << 16);
        // Only a whole table gets the trailer, which matters to the reader of a pipe.
        GzipCompressorOutputStream packed = new GzipCompressorOutputStream(file, fast);
        table.accept(packed);
        packed.close();
      } else {
        table.accept(file);
      }
    }
  }

  private boolean toFolder() {
    return out != null
        && (BucketUrl.isOne(out)
            ? BucketUrl.parse(out).isFolder()
            : out.endsWith("/") || Files.isDirectory(Path.of(out)));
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
