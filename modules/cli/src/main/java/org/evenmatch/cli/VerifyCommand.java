package org.evenmatch.cli;

import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.evenmatch.client.JobRead;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "Read a stored result back: check checksums, copies and counts, rescore a sample.",
    footer = "%nExample:%n  evenmatch verify job-1")
final class VerifyCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client();
        JobRead read = new JobRead(client, job)) {
      JsonNode verdict = client.json(read.get("verification"));
      verdict.path("copy_faults").forEach(fault -> Display.note("warning: " + fault.asString()));
      if (json) {
        Display.json(verdict);
      }
      if (!verdict.path("ok").asBoolean()) {
        throw Failure.damaged(job + " is damaged:\n" + Display.texts(verdict.path("faults"), "\n"));
      }
      if (!json) {
        Display.line(
            "%s is sound: %s in %s; %s rescored."
                .formatted(
                    job,
                    Display.count(verdict.path("pairs"), "pair"),
                    Display.count(verdict.path("files"), "file"),
                    Display.count(verdict.path("rescored_pairs"))));
      }
    }
  }
}
