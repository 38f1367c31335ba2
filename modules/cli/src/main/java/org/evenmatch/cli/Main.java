package org.evenmatch.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.admin.ClusterCommand;
import org.evenmatch.cli.admin.NodeCommand;
import org.evenmatch.cli.output.Display;
import org.evenmatch.metadata.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point. It picks the command and turns its failure into a message and an exit code. */
@Command(
    name = "evenmatch",
    description = "Finds the records that describe the same thing, on a cluster.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    usageHelpWidth = 100)
public final class Main {
  private static final int USAGE = 2;

  private static final String EXAMPLE =
      """

      Example:
        evenmatch cluster start --dir local
        export EVENMATCH_CLUSTER=local/cluster.yaml
        evenmatch load catalog books.csv
        job=$(evenmatch run job.yaml)
        evenmatch entities $job --out entities.csv

      Exit codes: 0 done, 2 bad input, 3 not now, 4 the job failed or was cancelled, 1 other.\
      """;

  /** Every command by name, in the order of the help. Only the one that runs is inspected. */
  static final Map<String, Class<?>> COMMANDS = new LinkedHashMap<>();

  static {
    // Clusters.
    COMMANDS.put("cluster", ClusterCommand.class);
    COMMANDS.put("node", NodeCommand.class);
    COMMANDS.put("credentials", CredentialsCommand.class);

    COMMANDS.put("backup", BackupCommand.class);
    COMMANDS.put("restore", RestoreCommand.class);
    // Data sets.
    COMMANDS.put("sync", SyncCommand.class);
    COMMANDS.put("load", LoadCommand.class);
    COMMANDS.put("delete", DeleteCommand.class);
    COMMANDS.put("undo", UndoCommand.class);
    COMMANDS.put("datasets", DatasetsCommand.class);
    COMMANDS.put("sources", SourcesCommand.class);
    COMMANDS.put("records", RecordsCommand.class);
    COMMANDS.put("drop", DropCommand.class);

    // Jobs.
    COMMANDS.put("preset", PresetCommand.class);
    COMMANDS.put("preview", PreviewCommand.class);
    COMMANDS.put("run", RunCommand.class);
    COMMANDS.put("wait", WaitCommand.class);
    COMMANDS.put("cancel", CancelCommand.class);
    COMMANDS.put("jobs", JobsCommand.class);
    COMMANDS.put("report", ReportCommand.class);

    // Results.
    COMMANDS.put("pairs", PairsCommand.class);
    COMMANDS.put("entities", EntitiesCommand.class);
    COMMANDS.put("explain", ExplainCommand.class);
    COMMANDS.put("review", ReviewCommand.class);
    COMMANDS.put("override", OverrideCommand.class);
    COMMANDS.put("overrides", OverridesCommand.class);
    COMMANDS.put("suggest", SuggestCommand.class);
    COMMANDS.put("train", TrainCommand.class);
    COMMANDS.put("evaluate", EvaluateCommand.class);
    COMMANDS.put("verify", VerifyCommand.class);

    // The catalogue.
    COMMANDS.put("publish", PublishCommand.class);
    COMMANDS.put("follow", FollowCommand.class);
    COMMANDS.put("revert", RevertCommand.class);
    COMMANDS.put("publications", PublicationsCommand.class);
    COMMANDS.put("published", PublishedCommand.class);
    COMMANDS.put("changes", ChangesCommand.class);
    COMMANDS.put("merged", MergedCommand.class);
    COMMANDS.put("entity", EntityCommand.class);
    COMMANDS.put("find", FindCommand.class);
    COMMANDS.put("match", MatchCommand.class);
    COMMANDS.put("serve", ServeCommand.class);
    COMMANDS.put("trim", TrimCommand.class);

    // Tools.
    COMMANDS.put("dedupe", DedupeCommand.class);
    COMMANDS.put("demo", DemoCommand.class);
    COMMANDS.put("generate", GenerateCommand.class);
    COMMANDS.put("generate-marc", GenerateMarcCommand.class);
    COMMANDS.put("ui", UiCommand.class);
    COMMANDS.put("completion", CompletionCommand.class);
  }

  private Main() {}

  public static void main(String[] args) {
    // No command takes these types, and finding their converters takes time.
    System.setProperty("picocli.converters.excludes", "java[.](sql|time)[.].*");
    System.setProperty("picocli.disable.closures", "true");
    System.setOut(utf8(FileDescriptor.out));
    System.setErr(utf8(FileDescriptor.err));
    int exitCode = run(args);
    System.exit(exitCode == 0 && System.out.checkError() ? report(new OutputLost()) : exitCode);
  }

  /** Runs a command on the standard streams and returns its exit code. */
  public static int run(String... args) {
    CommandLine line = new CommandLine(new Main());
    Class<?> chosen = args.length == 0 ? null : COMMANDS.get(args[0]);
    if (chosen != null && chosen != CompletionCommand.class) {
      line.addSubcommand(args[0], chosen);
    } else if (!List.of(args).equals(List.of("--version"))) {
      COMMANDS.forEach(line::addSubcommand);
      line.getCommandSpec().usageMessage().footer(EXAMPLE);
    }
    return line.setExpandAtFiles(false)
        .registerConverter(Path.class, LocalPaths::of)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setParameterExceptionHandler((problem, _) -> reportUsage(problem))
        .setExecutionExceptionHandler((problem, _, _) -> report(problem))
        .execute(args);
  }

  private static int reportUsage(ParameterException problem) {
    CommandLine line = problem.getCommandLine();
    System.err.println("evenmatch: " + problem.getMessage());
    if (problem.getMessage() != null && problem.getMessage().contains("required subcommand")) {
      line.usage(line.getErr());
    } else {
      CommandLine.UnmatchedArgumentException.printSuggestions(problem, line.getErr());
      System.err.println("See '" + line.getCommandSpec().qualifiedName() + " --help'.");
    }
    return USAGE;
  }

  private static int report(Throwable problem) {
    return switch (problem) {
      case Failure failure -> say(failure.getMessage(), failure.kind().exitCode());
      // A reader such as head that closes its pipe wants no message.
      case OutputLost _ ->
          Files.isRegularFile(Path.of("/dev/stdout"))
              ? say("cannot write to standard output", 1)
              : 1;
      case UncheckedIOException wrapper -> report(Objects.requireNonNull(wrapper.getCause()));
      case NoSuchFileException missing ->
          say(missing.getFile() + ": no such file or folder", USAGE);
      case AccessDeniedException denied -> say(denied.getFile() + ": permission denied", USAGE);
      case IOException other -> say(Objects.toString(other.getMessage(), other.toString()), 1);
      default -> {
        problem.printStackTrace(System.err);
        yield 1;
      }
    };
  }

  private static int say(String message, int exitCode) {
    Display.note("evenmatch: " + message);
    return exitCode;
  }

  private static PrintStream utf8(FileDescriptor stream) {
    return new PrintStream(new FileOutputStream(stream), true, StandardCharsets.UTF_8);
  }

  /** Standard output took no more bytes. */
  static final class OutputLost extends IOException {}

  /** The version that the build wrote into the jar. */
  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"evenmatch " + Release.OWN.name()};
    }
  }
}
