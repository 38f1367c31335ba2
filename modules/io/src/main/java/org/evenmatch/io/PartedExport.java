package org.evenmatch.io;

import java.io.IOException;
import java.io.OutputStream;
import org.evenmatch.format.output.OutputFormat;

/** Records in parts that any node can write, always as the same bytes. */
public interface PartedExport {
  int parts();

  OutputFormat format();

  /** Writes the parts from {@code first} up to {@code end} as one file. The stream stays open. */
  void write(int first, int end, OutputStream out) throws IOException;
}
