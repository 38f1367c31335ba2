package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Write the records whose entity id differs between a publication and the latest.",
      "The columns are id, old_entity_id and new_entity_id. A side is empty for a new or a removed record."
    },
    footer = "%nExample:%n  evenmatch changes catalog --since 4 --source lib1 --out lib1.csv")
final class ChangesCommand implements Callable<Integer> {
  @Option(
      names = "--since",
      paramLabel = "N",
      required = true,
      description = "The publication to compare with. With 0, every record is new.")
  private long since;

  @Mixin private PublishedTable table;

  @Override
  public Integer call() throws IOException {
    table.write("changes", since);
    return 0;
  }
}
