package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.backup.BackupWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Copy one moment of the running cluster to a folder or a bucket.",
      "A later backup to the same place checks the files there, and copies only new ones."
    },
    footer = {"%nExample:", "  evenmatch backup /mnt/backups/evenmatch"})
final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TARGET",
      converter = InputPaths.Checked.class,
      description = "A folder on this machine, or s3://BUCKET/PREFIX.")
  private String target;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Keep the latest N backups there, and delete older ones. Default: as last time, and at least 2.")
  private @Nullable Integer keep;

  @Option(
      names = "--verify",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Read a bucket's earlier files back, rather than trust their ETags. Default: yes.")
  private boolean verify;

  @Mixin private BackupOptions options;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (keep != null && keep < 1) {
      throw Failure.badInput("--keep is at least 1");
    }
    var settings = new BackupWriter.Settings(keep, verify, options.parallel());
    try (Client client = connection.client()) {
      BackupWriter.Outcome done = BackupWriter.write(client, BackupOptions.place(target), settings);
      if (!done.repaired().isEmpty()) {
        Display.warn(
            "%s had %s, now copied again, such as %s"
                .formatted(
                    target,
                    Display.count(done.repaired().size(), "missing or damaged file"),
                    done.repaired().getFirst()));
      }
      done.warnings().forEach(Display::warn);
      options.report(done.manifest(), "is in " + target, done.copiedFiles(), done.copiedBytes());
    }
    return 0;
  }
}
