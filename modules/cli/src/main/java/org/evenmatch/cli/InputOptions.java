package org.evenmatch.cli;

import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how the files of a load are read, each alone and together. */
final class InputOptions extends FormatOptions {
  @Option(
      names = "--later-wins",
      description = "Let a file displace most of an earlier one, as in a series of changes.")
  private boolean laterWins;

  @Option(
      names = "--suppressed",
      paramLabel = "RULE",
      description = "Take a MARC record with this subfield and value for a deletion: '942$n=1'.")
  private @Nullable String suppressed;

  @Override
  ReadOptions forSource(@Nullable String source) {
    return super.forSource(source).withLaterWins(laterWins).withSuppressed(suppressed);
  }
}
