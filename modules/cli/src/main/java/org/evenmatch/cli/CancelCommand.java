package org.evenmatch.cli;

import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Cancel a job. One that has already committed stays committed, and exits 2.",
    footer = "%nExample:%n  evenmatch cancel job-1")
final class CancelCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      String state = client.json(ApiCall.post("jobs", job, "cancel")).path("state").asString();
      if (state.equals("committed")) {
        throw Failure.badInput(job + " has already committed; 'evenmatch drop job' removes it");
      }
      Display.note(job + (state.equals("failed") ? " had already failed." : " is cancelled."));
    }
  }
}
