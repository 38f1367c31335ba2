package org.evenmatch.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.AtomicOutput;
import org.evenmatch.cli.output.Display;
import org.evenmatch.generate.MarcCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Make MARC files of made-up libraries, and truth.csv with each record's edition.",
    footer = "%nExample:%n  evenmatch generate-marc --records 3000 --out sample")
final class GenerateMarcCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  private Path out;

  @Option(
      names = "--records",
      paramLabel = "N",
      description = "About how many in all. Default: ${DEFAULT-VALUE}.")
  private long records = 3000;

  @Option(
      names = "--libraries",
      paramLabel = "N",
      description = "Each gets a file. Default: ${DEFAULT-VALUE}.")
  private int libraries = 3;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    if (records < 1 || records > 1_000_000_000 || libraries < 1 || libraries > 100) {
      throw Failure.badInput(
          "--records must be from 1 to 1,000,000,000, and --libraries from 1 to 100");
    }
    MarcCatalog catalog = new MarcCatalog(records, libraries, seed);
    try (AtomicOutput folder = AtomicOutput.folder(out)) {
      IntStream.rangeClosed(1, libraries)
          .parallel()
          .forEach(
              library -> {
                try {
                  catalog.writeRecords(
                      library, folder.path().resolve(MarcCatalog.source(library) + ".mrc"));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      catalog.writeTruth(folder.path().resolve("truth.csv"));
      folder.publish();
    }
    Display.note("Wrote " + libraries + " MARC files and truth.csv into " + out);
    return 0;
  }
}
