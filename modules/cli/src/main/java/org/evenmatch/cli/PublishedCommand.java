package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    description =
        "Write every record of the latest publication with its lasting id: id, entity_id.",
    footer = "%nExample:%n  evenmatch published catalog --source lib1 --out lib1.csv")
final class PublishedCommand implements Callable<Integer> {
  @Mixin private PublishedTable table;

  @Override
  public Integer call() throws IOException {
    table.write("published", null);
    return 0;
  }
}
