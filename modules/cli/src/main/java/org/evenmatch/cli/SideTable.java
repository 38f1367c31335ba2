package org.evenmatch.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.cli.output.AtomicOutput;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;

/**
 * A small table that a command writes beside its main work, whole or not at all. It is CSV, unless
 * its name asks for another format or for gzip.
 */
final class SideTable implements AutoCloseable {
  private final Path name;

  /** Null for a pipe or a device, which is written directly. */
  private final @Nullable AtomicOutput output;

  /** Refuses a name that cannot be written, before the work is done. */
  SideTable(Path name) throws IOException {
    TableOutput.requireWritable(name.toString());
    this.name = name;
    this.output = TableOutput.isDevice(name) ? null : AtomicOutput.file(name);
  }

  void publish(List<String> columns, List<List<String>> rows) throws IOException {
    TableFormat format = TableFormat.find(name.toString()).orElse(TableFormat.CSV);
    TableOutput.writeFile(
        out -> {
          RowWriter writer = format.open(columns, null, out);
          for (List<String> row : rows) {
            row.forEach(writer::text);
            writer.endRow();
          }
          writer.finish();
        },
        output == null ? name : output.path(),
        name);
    if (output != null) {
      output.publish();
    }
  }

  @Override
  public void close() {
    if (output != null) {
      output.close();
    }
  }
}
