package org.evenmatch.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evenmatch.backup.BackupReader;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Fill a running, empty cluster from what `backup` wrote, all or nothing.",
      "For copies of stopped nodes' data folders, see `cluster restore` instead."
    },
    footer = {"%nExample:", "  evenmatch restore /mnt/backups/evenmatch"})
final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SOURCE",
      converter = InputPaths.Checked.class,
      description = "The target of `backup`.")
  private String source;

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "The backup's number. Default: the latest.")
  private @Nullable Long number;

  @Option(
      names = "--source-credentials",
      description =
          "Also register the sources' credentials as the backup has them, even those revoked since.")
  private boolean credentials;

  @Mixin private BackupOptions options;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.client()) {
      BackupReader backup = new BackupReader(BackupOptions.place(source), number);
      BackupReader.Outcome done = backup.restore(client, credentials, options.parallel());
      options.report(backup.manifest(), "is restored", done.copiedFiles(), done.copiedBytes());
      if (done.credentials() > 0 && !credentials) {
        Display.note(
            "Left out %s of sources; `credentials add` makes new ones."
                .formatted(Display.count(done.credentials(), "credential")));
      }
    }
    return 0;
  }
}
