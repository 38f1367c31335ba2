package org.evenmatch.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.cli.output.ResultFolder;
import org.evenmatch.embedded.JobResult;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for the merged records of {@code dedupe}, and the writing of them. */
final class MergedFile {
  private static final String NONE = "none";

  @Option(
      names = "--merged",
      paramLabel = "FORMAT",
      description =
          "The format of the merged records: marc, marcxml, a table's, or none. Default: marc for MARC files, else none.")
  private @Nullable String format;

  @Option(names = "--prefer", paramLabel = "SOURCE", description = MergedCommand.PREFER)
  private List<String> prefer = new ArrayList<>();

  /** Refuses bad options before any work. */
  void check(List<String> sources) {
    if (format != null && !NONE.equalsIgnoreCase(format)) {
      var _ = OutputFormat.named(format);
    }
    for (String source : prefer) {
      if (!sources.contains(source)) {
        throw Failure.badInput(
            "there is no source "
                + source
                + " to prefer; the files give "
                + String.join(", ", sources));
      }
    }
  }

  /**
   * Adds the file to the folder, and publishes the folder even if the records are refused. That
   * refusal is only a warning unless the user asked for the file.
   */
  void writeAndPublish(JobResult result, TableFormat usual, ResultFolder folder)
      throws IOException {
    boolean asked = format != null || !prefer.isEmpty();
    if (NONE.equalsIgnoreCase(format) || !(asked || result.hasOriginals())) {
      folder.publish();
      return;
    }
    OutputFormat named =
        format != null
            ? OutputFormat.named(format)
            : result.hasOriginals() ? new OutputFormat.Marc(MarcFormat.MARC) : usual;
    OutputFormat chosen = named == TableFormat.CSV ? usual : named;
    String file = "merged" + chosen.extension();
    String refusal = null;
    try {
      // Adapting an original loses nothing, unlike a brief record in place of a table's row.
      folder.write(
          file,
          out ->
              result.writeMerged(result.threshold(), prefer, result.hasOriginals(), chosen, out));
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }

      refusal = file + " is left out: " + failure.getMessage();
    }
    folder.publish();
    if (refusal != null && asked) {
      throw Failure.badInput(refusal);
    } else if (refusal != null) {
      Display.warn(refusal);
    }
  }
}
