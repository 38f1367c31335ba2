package org.evenmatch.cli;

import java.nio.file.Path;
import org.evenmatch.backup.BackupManifest;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import org.evenmatch.storage.FolderStore;
import org.evenmatch.storage.ObjectStore;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.JsonNodeFactory;

/** What {@code backup} and {@code restore} share. */
final class BackupOptions {
  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Files to copy at once. Default: 8.")
  private int parallel = 8;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean json;

  static ObjectStore place(String text) {
    if (text.isEmpty()) {
      throw Failure.badInput("the name of the backup's place is empty");
    }
    return BucketUrl.isOne(text)
        ? new BucketStore(BucketUrl.parse(text), System.getenv())
        : new FolderStore(Path.of(text));
  }

  int parallel() {
    if (parallel < 1 || parallel > 256) {
      throw Failure.badInput("--parallel is from 1 to 256");
    }
    return parallel;
  }

  /** Says what happened to a backup, such as "is in FOLDER". */
  void report(BackupManifest backup, String event, long copiedFiles, long copiedBytes) {
    Display.note(
        "Backup %d of %s %s. Copied %s of %s, and %s of %s."
            .formatted(
                backup.number(),
                backup.time(),
                event,
                Display.count(copiedFiles),
                Display.count(backup.files().size(), "file"),
                Display.count(copiedBytes),
                Display.count(backup.bytes(), "byte")));
    if (json) {
      Display.json(
          JsonNodeFactory.instance
              .objectNode()
              .put("backup", backup.number())
              .put("time", backup.time())
              .put("files", backup.files().size())
              .put("bytes", backup.bytes())
              .put("copied_files", copiedFiles)
              .put("copied_bytes", copiedBytes));
    }
  }
}
