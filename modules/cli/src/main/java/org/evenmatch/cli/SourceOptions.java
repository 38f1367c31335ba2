package org.evenmatch.cli;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.embedded.Engine;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command that reads files in its own process names their sources and records. */
final class SourceOptions {
  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Makes each id NAME:id, in all files. Default: each file's name.")
  private @Nullable String source;

  @Option(
      names = "--source-pattern",
      paramLabel = "REGEX",
      description = "Names each source by what the group finds in the paths: '([^/]+)-[0-9]{8}'.")
  private @Nullable Pattern pattern;

  @Option(
      names = "--number-rows",
      description = "For tables without ids: name each source's records 1, 2 and so on.")
  private boolean numberRows;

  boolean anyGiven() {
    return source != null || pattern != null || numberRows;
  }

  /** The files by source. */
  Map<String, List<Path>> of(List<Path> files) {
    if (source != null && pattern != null) {
      throw Failure.badInput("give only one of --source and --source-pattern");
    }
    if (pattern != null) {
      return SourceFiles.byPattern(files, pattern);
    }
    return source != null ? Map.of(source, files) : numbered(files);
  }

  /** One load for each source, so that its files are checked against each other. */
  List<Engine.Input> inputs(
      Map<String, List<Path>> sources, InputOptions input, boolean skipUnreadable) {
    return sources.entrySet().stream()
        .map(
            each ->
                new Engine.Input(
                    each.getValue(), input.forSource(each.getKey()), skipUnreadable, numberRows))
        .toList();
  }

  /** Each file under its name without extensions, numbered where names are alike. */
  static Map<String, List<Path>> numbered(List<Path> files) {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    for (Path file : files) {
      String stem = SourceFiles.stem(file);
      String name = stem;
      for (int number = 2; sources.containsKey(name); number++) {
        name = stem + "-" + number;
      }
      sources.put(name, List.of(file));
    }
    return sources;
  }
}
