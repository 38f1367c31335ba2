package org.evenmatch.embedded;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.export.LiveRecords;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.DecisionGraph;
import org.evenmatch.dataset.override.RenamedDecisions;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.io.RecordExport;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.Origin;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.suggest.Suggester;
import org.evenmatch.task.Flow;
import org.evenmatch.train.Sampler;
import org.evenmatch.train.Trainer;
import org.evenmatch.train.Training;
import org.evenmatch.train.TrainingFlow;
import org.jspecify.annotations.Nullable;

/**
 * One data set and its jobs, in this process. It gives the answers that a cluster would. Records
 * and results lie in a temporary folder until {@link #close}, so they need not fit in memory.
 *
 * <p>Any thread may call it. Loads and jobs take turns, and an interrupt stops one. Bad input ends
 * in a {@link Failure}, and changes nothing.
 */
public final class Engine implements AutoCloseable {
  /**
   * What an engine may use.
   *
   * @param threads the most that compute at once
   * @param memory its share of the heap, in bytes
   * @param folder where it makes its temporary folder
   */
  public record Settings(int threads, long memory, Path folder) {
    public Settings {
      if (threads < 1 || memory < EngineResources.LEAST_MEMORY) {
        throw Failure.badInput(
            "an engine needs a thread and %d MiB of heap"
                .formatted(EngineResources.LEAST_MEMORY >> 20));
      }
    }

    /** All cores, the whole heap, and {@code java.io.tmpdir}. */
    public static Settings defaults() {
      Runtime jvm = Runtime.getRuntime();
      Path folder = Path.of(System.getProperty("java.io.tmpdir"));
      return new Settings(jvm.availableProcessors(), jvm.maxMemory(), folder);
    }
  }

  /**
   * The files, archives or folders of one load, and how to read them.
   *
   * @param numberRows whether the tables' records get the ids 1, 2 and so on, in their order
   */
  public record Input(
      List<Path> paths, ReadOptions options, boolean skipUnreadable, boolean numberRows) {
    public Input {
      if (numberRows && (skipUnreadable || options.idColumn() != null)) {
        throw Failure.badInput("--number-rows goes with neither --id nor --skip-unreadable");
      }
      paths = List.copyOf(paths);
      if (paths.isEmpty()) {
        throw Failure.badInput("a load needs a file");
      }
    }

    public Input(List<Path> paths, ReadOptions options, boolean skipUnreadable) {
      this(paths, options, skipUnreadable, false);
    }

    public Input(Path path, ReadOptions options, boolean skipUnreadable) {
      this(List.of(path), options, skipUnreadable);
    }

    /** The first of the paths. */
    public Path path() {
      return paths.getFirst();
    }
  }

  /**
   * What a load read.
   *
   * @param records displaced ones included
   * @param displaced the records that a later row of the same load replaced or deleted
   * @param rejects the unreadable records that it skipped
   * @param lossyOriginals the MARC records that have undecodable bytes, or lost malformed parts
   * @param firstLossy the id of the first of those
   */
  public record Loaded(
      long records,
      long displaced,
      long deletions,
      List<Reject> rejects,
      long lossyOriginals,
      @Nullable String firstLossy) {}

  private final EngineResources workspace;
  private final LocalBatches batches;
  private final EngineCatalogue catalogue;
  private final SequencedSet<Decision> overrides = new LinkedHashSet<>();
  private final DecisionGraph decided = new DecisionGraph();
  private final Map<String, JobResult> latest = new HashMap<>();
  private final long memory;
  private int jobs;

  private Engine(Settings settings) throws IOException {
    memory = settings.memory();
    workspace = new EngineResources(settings);
    batches = new LocalBatches(workspace, workspace.streams());
    catalogue = new EngineCatalogue(workspace, batches);
  }

  public static Engine open() throws IOException {
    return open(Settings.defaults());
  }

  public static Engine open(Settings settings) throws IOException {
    return new Engine(settings);
  }

  /** Adds a file, an archive or a folder. A record replaces an earlier one with its id. */
  public synchronized Loaded load(Path path, ReadOptions options) throws IOException {
    return batches.load(new Input(path, options, false));
  }

  /**
   * The same, after giving records new ids. They keep their lasting ids and their overrides.
   *
   * @param renamed a table of {@code old_id} and {@code new_id}, without the source's name
   */
  public synchronized Loaded load(Path path, ReadOptions options, Path renamed) throws IOException {
    return batches.load(new Input(path, options, false), renamed, this::renameOverrides);
  }

  /** Like {@link #load}, but goes on without the records that cannot be read. */
  public synchronized Loaded loadReadable(Path path, ReadOptions options) throws IOException {
    return batches.load(new Input(path, options, true));
  }

  /**
   * Has the effect of loading the inputs in order, up to the first that fails, but reads several at
   * once.
   *
   * @param done hears of each load, in order and on the calling thread
   */
  public synchronized void loadAll(List<Input> inputs, BiConsumer<Input, Loaded> done)
      throws IOException {
    batches.loadAll(inputs, done);
  }

  /**
   * Adds records, each as if it were a line of JSON Lines.
   *
   * @param source if not null, it goes before every id, with a colon
   * @param records each has an {@code id}, and fields that are texts, numbers, lists of them or
   *     null
   */
  public synchronized Loaded add(
      @Nullable String source, Iterable<? extends Map<String, ?>> records) throws IOException {
    ReadOptions options = JsonLinesStream.options(source);
    InputStream lines = new JsonLinesStream(records.iterator());
    return batches.load(
        options,
        false,
        sink -> RecordFiles.read("records", lines, options, workspace.scratch(), sink));
  }

  /**
   * Joins the whole entities of two live records in every later job, whatever they score. The
   * decision replaces the pair's earlier one, and is refused if it contradicts others.
   */
  public void together(String one, String other, @Nullable String by, @Nullable String reason) {
    decide(Decision.of(one, other, note(Decision.Kind.TOGETHER, by, reason)));
  }

  /** Like {@link #together}, but other records follow the two only where the rules allow. */
  public void move(String one, String other, @Nullable String by, @Nullable String reason) {
    decide(Decision.of(one, other, note(Decision.Kind.MOVE, by, reason)));
  }

  /** Like {@link #together}, but keeps the records in different entities. */
  public void apart(String one, String other, @Nullable String by, @Nullable String reason) {
    decide(Decision.of(one, other, note(Decision.Kind.APART, by, reason)));
  }

  /** Keeps some of an entity's {@code members} apart from its others, as one decision. */
  public void split(
      Collection<String> parted,
      Collection<String> members,
      @Nullable String by,
      @Nullable String reason) {
    decide(Decision.split(parted, members, note(Decision.Kind.SPLIT, by, reason)));
  }

  /** Adds a decision that was made elsewhere. Its records need not be live. */
  public synchronized void addOverride(Decision decision) {
    decided.replacedBy(decision).forEach(this::remove);
    decided.add(decision);
    overrides.add(decision);
  }

  /** The ids in overrides that no live record has. Their decisions rest. */
  public synchronized List<String> absentFromOverrides() {
    return absent(overrides.stream().flatMap(Decision::ids).distinct().toList());
  }

  /** Takes back every decision that joins or parts two records. It fails if there is none. */
  public synchronized void forget(String one, String other) {
    decided.toForget(one, other).forEach(this::remove);
  }

  /** The decisions that stand, oldest first. */
  public synchronized List<Decision> overrides() {
    return List.copyOf(overrides);
  }

  /**
   * Runs the text of a job file on the records so far. Its {@code dataset} only names them. The job
   * builds on an earlier one where that is cheaper.
   */
  public JobResult run(String jobFile) {
    return run(jobFile, (_, _) -> {});
  }

  /**
   * The same. The calling thread tells {@code progress} the phase, and the share done of its stage.
   */
  public JobResult run(String jobFile, ObjDoubleConsumer<String> progress) {
    return start(jobFile, UnaryOperator.identity(), true, progress);
  }

  /** Like {@link #run(String)}, but scores every pair. The answers are the same. */
  public JobResult runFull(String jobFile) {
    return runFull(jobFile, (_, _) -> {});
  }

  public JobResult runFull(String jobFile, ObjDoubleConsumer<String> progress) {
    return start(jobFile, flow -> flow.because(Origin.ASKED), false, progress);
  }

  /**
   * Runs a job that no later one builds on, and that is not published. It saves the time and disk
   * of the tables that those need.
   */
  public JobResult runOnce(String jobFile, ObjDoubleConsumer<String> progress) {
    return start(jobFile, MatchFlow::withoutTables, false, progress);
  }

  private synchronized JobResult start(
      String jobFile,
      UnaryOperator<MatchFlow> variant,
      boolean buildsOn,
      ObjDoubleConsumer<String> progress) {
    long start = System.currentTimeMillis();
    Snapshot snapshot = batches.snapshot();
    MatchFlow flow = new MatchFlow(jobFile, JobFile.parse(jobFile, snapshot.fields()), snapshot);
    flow.job().model().requireWeights();
    List<Decision> decisions = overrides();
    String family = IncrementalFlow.family(flow.job());
    JobResult parent = latest.get(family);
    Flow chosen =
        parent != null && buildsOn
            ? new IncrementalFlow(flow, parent.asParent())
            : variant.apply(flow);
    LocalRunner.Finished finished = workspace.run(chosen, snapshot, progress);
    JobResult result =
        new JobResult(workspace, "job-" + ++jobs, flow, decisions, parent, finished, start);
    latest.put(family, result);
    return result;
  }

  /** Fits a job file's weights, prior, threshold and {@code apart_below} to the records so far. */
  public Training train(String jobFile) {
    return train(jobFile, null);
  }

  /** The same, from labels unless they are null. */
  public synchronized Training train(String jobFile, @Nullable Labels labels) {
    return train(jobFile, labels, false);
  }

  private Training train(String jobFile, @Nullable Labels labels, boolean suggested) {
    var _ = JobFile.parse(jobFile, batches.snapshot().fields());
    Trainer trainer = new Trainer(jobFile, labels);
    return draw(
        trainer.request(), (files, drawn, heap) -> trainer.fit(files, drawn, suggested, heap));
  }

  /**
   * Writes and trains a job file for the records so far, which are those of a table.
   *
   * @param dataset the name that the job file gives them
   * @param link whether no source has duplicates of its own. With null, records are refused if they
   *     leave that in doubt.
   */
  public Training suggest(String dataset, @Nullable Boolean link, @Nullable Labels labels) {
    return suggest(dataset, link, List.of(), labels);
  }

  /** The same, given the columns in which duplicates often disagree. */
  public synchronized Training suggest(
      String dataset, @Nullable Boolean link, List<String> mayChange, @Nullable Labels labels) {
    return new Suggester(
            dataset,
            List.copyOf(batches.snapshot().fields()),
            hasMarc(),
            link,
            mayChange,
            this::draw)
        .suggest(labels != null, jobFile -> train(jobFile, labels, true));
  }

  /** Whether some load so far was of MARC records. */
  public synchronized boolean hasMarc() {
    return !batches.snapshot().marcSources().isEmpty();
  }

  private <T> T draw(TrainingFlow.Request request, Sampler.Reader<T> reader) {
    Snapshot snapshot = batches.snapshot();
    JobSpec job = JobFile.parse(request.jobFile(), snapshot.fields());
    Flow flow = new TrainingFlow(request, job, snapshot);
    Object drawn = workspace.run(flow, snapshot, (_, _) -> {}).commit().result();
    return reader.read(
        workspace.files(), (TrainingFlow.Drawn) drawn, bytes -> Trainer.require(bytes, memory));
  }

  /**
   * Writes the live records: as a table of their fields, or as the MARC that was loaded. The stream
   * stays open.
   *
   * @param source the one whose records are wanted, or null for all
   */
  public synchronized void writeRecords(
      @Nullable String source, OutputFormat format, OutputStream out) throws IOException {
    NameRules.checkSource(source);
    Snapshot snapshot = batches.snapshot();
    Flow flow = RecordExport.flow(snapshot, source, false, format);
    LiveRecords records =
        (LiveRecords) workspace.run(flow, snapshot, (_, _) -> {}).commit().result();
    new RecordExport(workspace.files(), records, format).write(0, records.parts(), out);
  }

  /** The publications, which give entities lasting ids. */
  public EngineCatalogue catalogue() {
    return catalogue;
  }

  /** Deletes the records and all results. A load or a job that is still running fails. */
  @Override
  public void close() throws IOException {
    workspace.close();
  }

  private static Decision.Note note(
      Decision.Kind kind, @Nullable String by, @Nullable String reason) {
    return Decision.Note.of(kind, System.currentTimeMillis(), by, reason);
  }

  private synchronized void decide(Decision decision) {
    List<String> absent = absent(decision.ids().toList());
    if (!absent.isEmpty()) {
      throw Failure.badInput("there is no live record " + absent.getFirst());
    }
    addOverride(decision);
  }

  private List<String> absent(List<String> ids) {
    Set<String> live =
        RecordLookup.liveIds(FileWork.Runner.here(workspace.files()), batches.snapshot(), ids);
    return ids.stream().filter(id -> !live.contains(id)).toList();
  }

  private Runnable renameOverrides(List<Renaming> steps) {
    List<Decision> standing = overrides();
    Map<String, String> ids =
        Renaming.follow(
            steps, standing.stream().flatMap(Decision::ids).toList(), workspace.files());
    RenamedDecisions renamed =
        RenamedDecisions.of(
            standing,
            index ->
                standing
                    .get(index)
                    .ids()
                    .filter(ids::containsKey)
                    .collect(
                        Collectors.toMap(
                            id -> id, id -> List.of(Objects.requireNonNull(ids.get(id))))));
    return () -> {
      standing.forEach(this::remove);
      IntStream.range(0, standing.size())
          .filter(index -> !renamed.repeated().containsKey(index))
          .mapToObj(index -> renamed.copies().getOrDefault(index, standing.get(index)))
          .forEach(
              decision -> {
                decided.add(decision);
                overrides.add(decision);
              });
    };
  }

  private void remove(Decision decision) {
    decided.removeAll(List.of(decision));
    overrides.remove(decision);
  }
}
