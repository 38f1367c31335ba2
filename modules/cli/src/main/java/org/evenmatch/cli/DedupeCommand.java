package org.evenmatch.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.ComputeThreads;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.cli.output.Display;
import org.evenmatch.cli.output.ResultFolder;
import org.evenmatch.embedded.Engine;
import org.evenmatch.embedded.JobResult;
import org.evenmatch.format.Format;
import org.evenmatch.format.Reject;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.OverrideTables;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.Presets;
import org.evenmatch.match.Report;
import org.evenmatch.runtime.MemoryPlan;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.train.Training;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Find the duplicates in some files, in this process and without a cluster.",
      "Leaves matches.csv, entities.csv, report.json, job.yaml and, for MARC, merged.mrc in the output folder."
    },
    footer = {
      "%nExamples:",
      "  evenmatch dedupe north.mrc south.xml --out merged",
      "  evenmatch dedupe customers.csv --out merged",
      "  evenmatch dedupe customers.csv --job job.yaml --out merged"
    })
final class DedupeCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      converter = InputPaths.Checked.class,
      description =
          "By default, each is a source named after it: north.mrc gives ids such as north:42.")
  private List<String> inputNames;

  private Map<String, List<Path>> sources = Map.of();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      converter = InputPaths.Checked.class,
      description = "A new or empty folder, here or as s3://BUCKET/PREFIX.")
  private String out;

  @Option(
      names = "--job",
      paramLabel = "JOB.yaml",
      description =
          "Default: the preset marc21 for MARC files, and for tables what suggest writes.")
  private @Nullable Path jobFile;

  @Option(
      names = "--link",
      negatable = true,
      description = "For tables without --job. " + SuggestCommand.LINK)
  private @Nullable Boolean link;

  @Option(
      names = "--may-change",
      paramLabel = "COLUMN",
      description = "For tables without --job. " + SuggestCommand.MAY_CHANGE)
  private List<String> mayChange = new ArrayList<>();

  @Option(
      names = "--overrides",
      paramLabel = "FILE",
      description = "Decisions on records, as the CSV file that the command overrides writes.")
  private @Nullable Path overrides;

  @Option(
      names = "--skip-unreadable",
      description = "List unreadable records in rejects.csv and go on without them.")
  private boolean skipUnreadable;

  @Option(names = "--spreadsheet", description = "Write CSV in which no value becomes a formula.")
  private boolean spreadsheet;

  @Mixin private SourceOptions naming;
  @Mixin private InputOptions input;
  @Mixin private MergedFile merged;

  @Override
  public Integer call() throws IOException {
    Thread.ofPlatform().daemon().start(new FutureTask<>(DedupeCommand::linkCompression));
    List<Path> files = InputPaths.open(inputNames);
    List<Format> formats = new ArrayList<>();
    for (Path file : files) {
      if (!Files.isReadable(file)) {
        throw Failure.badInput(file + " is not a readable file");
      }
      // The name of an archive may not tell, and then its load does.
      for (Path part : InputFolders.files(file)) {
        Optional.ofNullable(input.forSource(null).format())
            .or(() -> Format.find(part.toString()))
            .ifPresent(formats::add);
      }
    }
    String given = jobText(formats);
    sources = naming.of(files);
    merged.check(List.copyOf(sources.keySet()));
    try (ResultFolder folder = ResultFolder.of(out);
        Engine engine = Engine.open()) {
      // Its tasks would go on writing files until the process ends.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> Uncheck.run(engine::close)));
      if (overrides != null) {
        OverrideTables.read(overrides, engine::addOverride);
      }
      checkAndLoad(given, engine, folder);
      warnOfAbsent(engine.absentFromOverrides());
      String yaml = given != null ? given : withoutJob(engine, formats);
      folder.write("job.yaml", yaml);
      JobResult result = run(engine, yaml);
      save(result, folder);
      merged.writeAndPublish(result, tableFormat(), folder);
      Report report = result.report();
      report.warnings().forEach(Display::warn);
      EntitiesCommand.note(result.largestEntities(result.threshold(), EntitiesCommand.NAMED));
      Display.note(
          "%s of %s compared among %s match. The results are in %s."
              .formatted(
                  Display.count(result.countPairs(result.threshold())),
                  Display.count(report.pairs(), "pair"),
                  Display.count(report.records(), "record"),
                  out));
    } catch (RuntimeException | OutOfMemoryError e) {
      if (!TaskMemory.ranOut(e)) {
        throw e;
      }
      throw new Failure(
          Failure.Kind.JOB_ENDED,
          "a heap of %d MiB is too small: give more with EVENMATCH_JAVA_OPTS=-XmxSIZE, or use fewer fields or a narrower blocking rule"
              .formatted(Runtime.getRuntime().maxMemory() >> 20),
          e);
    }
    return 0;
  }

  private static void warnOfAbsent(List<String> ids) {
    if (!ids.isEmpty()) {
      Display.warn(
          "the overrides name %s that the files lack, such as '%s'"
              .formatted(Display.count(ids.size(), "record"), ids.getFirst()));
    }
  }

  /** Null if the records must tell: the name of an archive does not. */
  private @Nullable String jobText(List<Format> formats) throws IOException {
    if (jobFile == null && (formats.isEmpty() || !formats.stream().allMatch(Format::isMarc))) {
      return null;
    }
    return unlinked(jobFile != null ? readJobFile(jobFile) : preset());
  }

  private String withoutJob(Engine engine, List<Format> formats) {
    if (formats.isEmpty() && engine.hasMarc()) {
      return unlinked(preset());
    }
    Training suggested = engine.suggest(SuggestCommand.DATASET, link, mayChange, null);
    Display.note("Wrote a job file from the columns. It is saved as job.yaml, and says why.");
    suggested.warnings().forEach(Display::warn);
    return suggested.jobFile();
  }

  private static String preset() {
    return Presets.jobFile(Presets.MARC21, "catalog");
  }

  private String unlinked(String yaml) {
    if (link != null) {
      throw Failure.badInput(
          link
              ? "--link is for tables without --job; in a job file, write 'link: across_sources' and 'entities: {one_per_source: true}'"
              : "--no-link is for tables without --job; leave it out");
    }
    if (!mayChange.isEmpty()) {
      throw Failure.badInput("--may-change is for tables without --job; leave it out");
    }
    return yaml;
  }

  static String readJobFile(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw Failure.badInput(file + " is not UTF-8 text");
    }
  }

  /** That takes as long as reading a small file. A fault is left to the engine to report. */
  private static byte[] linkCompression() {
    return Compression.decompress(Compression.compress(new ByteWriter()));
  }

  /** Reads the job file beside the records, so that its faults are refused at once. */
  private void checkAndLoad(@Nullable String yaml, Engine engine, ResultFolder folder) {
    try (ExecutorService thread = ComputeThreads.executor()) {
      try {
        Future<?> loaded = thread.submit(() -> Uncheck.run(() -> load(engine, folder)));
        if (yaml != null) {
          JobFile.parse(yaml).model().requireWeights();
        }
        Waits.result(loaded);
      } finally {
        thread.shutdownNow();
      }
    }
  }

  private void load(Engine engine, ResultFolder folder) throws IOException {
    List<Reject> rejects = new ArrayList<>();
    engine.loadAll(
        naming.inputs(sources, input, skipUnreadable),
        (read, loaded) -> {
          Display.note(
              "%s: Read %s%s.%s"
                  .formatted(
                      read.options().source(),
                      Display.count(loaded.records(), "record"),
                      LoadCommand.remarks(
                          loaded.displaced(), loaded.deletions(), loaded.rejects().size()),
                      LoadCommand.losses(
                          loaded.lossyOriginals(),
                          Objects.requireNonNullElse(loaded.firstLossy(), ""))));
          rejects.addAll(loaded.rejects());
        });
    if (skipUnreadable) {
      List<List<String>> rows =
          rejects.stream().map(r -> List.of(r.file(), r.position(), r.cause())).toList();
      folder.write(
          "rejects.csv",
          out -> SideTable.write(tableFormat(), LoadCommand.REJECT_COLUMNS, rows, out));
    }
  }

  private static JobResult run(Engine engine, String yaml) {
    long start = System.nanoTime();
    try {
      return engine.runOnce(
          yaml,
          (phase, share) ->
              JobWatcher.redraw(JobWatcher.bar(phase, share, (System.nanoTime() - start) / 1e9)));
    } finally {
      JobWatcher.redraw("");
    }
  }

  private TableFormat tableFormat() {
    return spreadsheet ? TableFormat.SPREADSHEET : TableFormat.CSV;
  }

  private void save(JobResult result, ResultFolder folder) throws IOException {
    TableFormat format = tableFormat();
    // One thread writes the pairs, and would leave the other cores idle.
    List<Runnable> tables =
        List.of(
            () ->
                Uncheck.run(
                    () ->
                        folder.write(
                            "matches.csv",
                            out -> result.writePairs(result.threshold(), format, out))),
            () ->
                Uncheck.run(
                    () ->
                        folder.write(
                            "entities.csv",
                            out -> result.writeEntities(result.threshold(), format, out))));
    Parallel.run(tables, MemoryPlan.streamsAtOnce(Runtime.getRuntime().maxMemory(), tables.size()));
    folder.write("report.json", Json.pretty(result.report()));
  }
}
