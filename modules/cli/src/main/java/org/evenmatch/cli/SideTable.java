package org.evenmatch.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.AtomicOutput;
import org.evenmatch.cli.output.OpenOutputs;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;

/**
 * A small table that a command writes beside its main work, whole or not at all. It is CSV, unless
 * its name asks for another format or for gzip.
 */
final class SideTable implements AutoCloseable {
  private final Path name;

  /** Null for one of the {@link OpenOutputs}, which is written directly. */
  private final @Nullable AtomicOutput output;

  /** Refuses a name that cannot be written, or that is an input's, before the work is done. */
  SideTable(Path name, List<Path> inputs) throws IOException {
    if (Files.isRegularFile(name)) {
      for (Path input : inputs.stream().flatMap(SideTable::filesOf).toList()) {
        if (OpenOutputs.isSame(name, input)) {
          throw Failure.badInput(name + " would overwrite the input " + input);
        }
      }
    }
    TableOutput.requireWritable(name.toString());
    this.name = name;
    this.output = OpenOutputs.isOne(name) ? null : AtomicOutput.file(name);
  }

  private static Stream<Path> filesOf(Path input) {
    try {
      return InputFolders.files(input.toString().equals("-") ? Path.of("/dev/stdin") : input)
          .stream();
    } catch (Failure _) {
      // Its load reports it.
      return Stream.empty();
    }
  }

  void publish(List<String> columns, List<List<String>> rows) throws IOException {
    TableFormat format = TableFormat.find(name.toString()).orElse(TableFormat.CSV);
    TableOutput.writeFile(
        out -> write(format, columns, rows, out),
        output == null ? OpenOutputs.open(name) : Files.newOutputStream(output.path()),
        name);
    if (output != null) {
      output.publish();
    }
  }

  static void write(
      TableFormat format, List<String> columns, List<List<String>> rows, OutputStream out) {
    RowWriter writer = format.open(columns, null, out);
    for (List<String> row : rows) {
      row.forEach(writer::text);
      writer.endRow();
    }
    writer.finish();
  }

  @Override
  public void close() {
    if (output != null) {
      output.close();
    }
  }
}
