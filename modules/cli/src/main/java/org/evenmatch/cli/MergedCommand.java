package org.evenmatch.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.format.output.OutputFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Write one record for each published entity: entity_id, members and the fields.",
      "With --format marc or marcxml, write the best member with the numbers and holdings of all."
    },
    footer = {
      "%nExamples:",
      "  evenmatch merged catalog --prefer lib1 --out catalog.mrc",
      "  evenmatch merged catalog --since 7 --source lib2 --out lib2.xml",
      "  evenmatch merged customers --out customers.csv"
    })
final class MergedCommand implements Callable<Integer> {
  static final String PREFER =
      "Base each record on this source's member, if it has one. Repeat it for next choices. Default: the fullest member.";

  @Parameters(paramLabel = "DATASET")
  private String dataset;

  @Option(names = "--prefer", paramLabel = "SOURCE", description = PREFER)
  private List<String> prefer = new ArrayList<>();

  @Option(
      names = "--since",
      paramLabel = "N",
      description =
          "Only the entities that differ from publication N, and a deletion for each retired id.")
  private @Nullable Long since;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Only the entities that this source holds.")
  private @Nullable String source;

  @Option(
      names = "--entity",
      paramLabel = "ID",
      description = "Only this entity, or its successor if the id is retired.")
  private @Nullable String entity;

  @Option(names = "--publication", paramLabel = "N", description = PublishedTable.PUBLICATION)
  private @Nullable Long publication;

  @Option(
      names = "--adapt",
      description =
          "Adapt what MARC cannot hold instead of refusing it: repeat a field that is too long, and give a record from a table only its id and title.")
  private boolean adapt;

  @Mixin private TableOutput output;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    OutputFormat format = output.recordFormat();
    ApiCall merged =
        ApiCall.get("datasets", dataset, "merged", "parts")
            .with("publication", publication)
            .with("since", since)
            .with("source", source)
            .with("entity", entity)
            .with("prefer", prefer)
            .with("adapt", adapt ? true : null);
    try (Client client = connection.client()) {
      output.writeRecords(client, merged, format);
    }
    return 0;
  }
}
