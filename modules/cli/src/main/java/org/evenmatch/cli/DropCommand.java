package org.evenmatch.cli;

import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Remove an ended job with its result, a data set, or its publications, for good.",
      "A data set's jobs and publications stay readable until they are dropped too."
    },
    footer = "%nExamples:%n  evenmatch drop job job-1%n  evenmatch drop dataset catalog")
final class DropCommand implements Runnable {
  private enum Kind {
    JOB,
    DATASET,
    PUBLICATIONS
  }

  @Parameters(index = "0", paramLabel = "job|dataset|publications")
  private Kind kind;

  @Parameters(index = "1", paramLabel = "NAME")
  private String name;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      boolean published = false;
      if (kind == Kind.JOB) {
        client.dropJob(name);
      } else if (kind == Kind.PUBLICATIONS) {
        new ChangeSender(client).apply(ApiCall.delete("datasets", name, "publications"));
      } else {
        published = PublicationsCommand.latest(client, name) > 0;
        new ChangeSender(client).apply(ApiCall.delete("datasets", name));
      }
      Display.note(
          "Dropped " + (kind == Kind.PUBLICATIONS ? "the publications of " : "") + name + ".");
      if (published) {
        DatasetsCommand.noteStillPublished(name);
      }
    }
  }
}
