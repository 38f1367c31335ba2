package org.evenmatch.cli;

import org.evenmatch.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Wait for a job's end. Exits 0 if it committed, 4 if it failed or was cancelled.",
    footer = "%nExample:%n  evenmatch wait job-1")
final class WaitCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    try (Client client = connection.client()) {
      JobWatcher.await(connection.patient(client), job);
    }
  }
}
