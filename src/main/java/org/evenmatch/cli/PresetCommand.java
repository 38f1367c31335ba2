package org.evenmatch.cli;

import org.evenmatch.job.Presets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Print a ready job file.",
    footer = "%nExample:%n  evenmatch preset marc21 --dataset catalog > job.yaml")
final class PresetCommand implements Runnable {
  @Parameters(paramLabel = "NAME", description = "marc21: the same edition in the same carrier.")
  private String name;

  @Option(
      names = "--dataset",
      required = true,
      paramLabel = "DATASET",
      description = "The data set to match.")
  private String dataset;

  @Override
  public void run() {
    System.out.print(Presets.jobFile(name, dataset));
  }
}
