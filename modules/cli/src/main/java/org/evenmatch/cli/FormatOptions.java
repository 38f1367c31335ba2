package org.evenmatch.cli;

import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how each input file is read. */
class FormatOptions extends ParseOptions {
  @Option(names = "--format", paramLabel = "FORMAT", description = FORMATS)
  private @Nullable String format;

  ReadOptions forSource(@Nullable String source) {
    return with(format, source);
  }
}
