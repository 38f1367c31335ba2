package org.evenmatch.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Start a job on the data set as it is now, print its id, and wait for the commit.",
    footer = "%nExamples:%n  evenmatch run job.yaml%n  job=$(evenmatch run job.yaml --detach)")
final class RunCommand implements Callable<Integer> {
  private static final int MOST_BYTES = 4 << 20;

  @Parameters(paramLabel = "JOB.yaml", description = "The job file. - is standard input.")
  private Path file;

  @Option(names = "--detach", description = "Return once the job is accepted.")
  private boolean detach;

  @Option(
      names = "--full",
      description =
          "Score every pair, instead of building on an earlier job. The answers are the same.")
  private boolean full;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating the command with this key gives the same job, not a second one.")
  private @Nullable String key;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    byte[] yaml = read(file);
    try (Client client = connection.client()) {
      ApiCall call = post("jobs", yaml).with("full", full ? true : null);
      String job = client.json(call.withKey(key)).path("job").asString();
      Display.line(job);
      if (!detach) {
        JobWatcher.await(connection.patient(client), job);
        warn(client.withPatience(Duration.ZERO), job);
      }
    }
    return 0;
  }

  private static void warn(Client client, String job) {
    try {
      ReportCommand.warn(client.json(ApiCall.get("jobs", job, "report")));
    } catch (Failure _) {
      // The job has committed, so the command has succeeded.
    }
  }

  /** Starts a job and returns its id. */
  static String submit(Client client, byte[] yaml) {
    return client.json(post("jobs", yaml)).path("job").asString();
  }

  static ApiCall post(String path, byte[] yaml) {
    return ApiCall.post(path).sending("application/yaml", yaml);
  }

  static byte[] read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw Failure.badInput(file + " is a folder, not a job file");
    }
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      // One byte more than a node takes, so that it refuses a longer file.
      return in.readNBytes(MOST_BYTES + 1);
    }
  }
}
