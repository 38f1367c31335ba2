package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Release;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.run.AcceptAttempts;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.LogDecision;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.task.Flow;

/**
 * The decisions and accepted attempts of one try of a run. A small run's stay in this process: if
 * the leader dies, doing them again costs less than logging them would have. A run that lasts
 * {@linkplain #catchUp catches up}, and from then on logs each step before it uses it.
 */
final class StepLog implements AutoCloseable {
  /**
   * Flows of another release may cut their tasks differently or write other bytes. The last part
   * rises when they do within one release. Logged steps count only together with this decision.
   */
  static final String EDITION = "edition-" + Release.OWN.name() + ".2";

  /** The decision that holds {@link RunKey#play}, so that the next leader finds the partitions. */
  static final String PLAY = "play";

  /** If a commit's new files take so much longer than its roll, it looks at the roll again. */
  private static final Duration SLOW_SAVE = Duration.ofMillis(500);

  final RunKey key;
  final UnsavedFiles files;

  /** Files that the flow itself has saved, and that the log does not know yet. */
  final Set<FileRef> unadopted = ConcurrentHashMap.newKeySet();

  private final Coordinator leader;
  private final RunDriver driver;

  /** The run with which its round began. */
  private final String round;

  private final long startedAt = System.nanoTime();
  private final Map<String, byte[]> decisions = new ConcurrentHashMap<>();
  private final Map<String, SortedMap<Integer, AcceptedAttempt>> stages = new LinkedHashMap<>();
  private volatile boolean deferred;

  private StepLog(Coordinator leader, RunDriver driver, RunKey key, boolean deferred) {
    this.leader = leader;
    this.driver = driver;
    this.key = key;
    this.deferred = deferred;
    this.round = leader.leadership.read(state -> roundOf(state, state.runs().get(key.id()).info()));
    if (deferred && round.equals(key.id())) {
      leader.files.callRoll(round);
    }
    this.files = new UnsavedFiles(leader.files, key.id(), leader.budget);
  }

  /** Goes on from the log's steps. If there are none, a {@code small} run's are deferred. */
  static StepLog open(Coordinator leader, RunDriver driver, String id, boolean small) {
    RunKey key = leader.leadership.read(state -> keyOf(state.runs().get(id)));
    if (!small || leader.leadership.read(state -> state.runs().get(id).hasSteps())) {
      return new StepLog(leader, driver, key, false);
    }
    long play = ThreadLocalRandom.current().nextLong() | 1;
    return new StepLog(leader, driver, new RunKey(id, key.epoch(), play), true);
  }

  /** The entities and the publication of a standing order's job are of that job's round. */
  private static String roundOf(ClusterState state, RunInfo run) {
    boolean followed =
        state.orders().find(run.dataset()).stream()
            .flatMap(order -> order.live().stream())
            .flatMap(rules -> OwnJobs.of(state, run.dataset(), rules.id()).stream())
            .anyMatch(job -> job.info().id().equals(run.pin()));
    return followed ? run.pin() : run.id();
  }

  /** That of the logged steps. */
  static RunKey keyOf(Run run) {
    long play = run.decision(PLAY).map(value -> Wire.decode(value, Long.class)).orElse(0L);
    return new RunKey(run.info().id(), run.epoch(), play);
  }

  boolean isDeferred() {
    return deferred;
  }

  boolean isOverdue() {
    return deferred && Threads.passed(leader.unlogged.get(), startedAt);
  }

  Optional<byte[]> decision(String name) {
    return deferred ? Optional.ofNullable(decisions.get(name)) : logged(run -> run.decision(name));
  }

  /** The value that counts. Only the flow's thread calls this. */
  <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    byte[] value = decision(name).orElse(null);
    if (value == null) {
      value = Wire.encode(decision.get());
      if (deferred) {
        decisions.put(name, value);
      } else {
        value = log(name, value);
      }
    }
    return Wire.decode(value, type);
  }

  private byte[] log(String name, byte[] value) {
    List<FileRef> adopted = List.copyOf(unadopted);
    byte[] first =
        driver.log(new LogDecision(key.id(), key.epoch(), name, value, files.save(adopted)));
    adopted.forEach(unadopted::remove);
    return first;
  }

  synchronized List<AcceptedAttempt> accepted(String stage) {
    return deferred
        ? List.copyOf(stages.getOrDefault(stage, Collections.emptySortedMap()).values())
        : logged(run -> run.accepted(stage));
  }

  /** Accepts the tasks' first attempts without the log, or returns false if it is too late. */
  synchronized boolean defer(List<AcceptedAttempt> attempts) {
    if (deferred) {
      attempts.forEach(
          each ->
              stages.computeIfAbsent(each.stage(), _ -> new TreeMap<>()).put(each.task(), each));
    }
    return deferred;
  }

  /** Logs all steps so far. The edition comes last, so a part of them never counts. */
  synchronized void catchUp() {
    if (!deferred) {
      return;
    }
    files.saveAll();
    var _ = log(PLAY, Wire.encode(key.play()));
    List<Future<byte[]>> decided = new ArrayList<>();
    decisions.forEach(
        (name, value) -> {
          if (!name.equals(EDITION)) {
            decided.add(
                leader.leadership.propose(
                    new LogDecision(key.id(), key.epoch(), name, value, List.of())));
          }
        });
    decided.forEach(Waits::result);
    List<AcceptedAttempt> attempts =
        stages.values().stream()
            .flatMap(tasks -> tasks.values().stream())
            .map(this::asSaved)
            .toList();
    for (List<AcceptedAttempt> piece : AttemptCommitter.pieces(attempts)) {
      AcceptAttempts command =
          new AcceptAttempts(key.id(), key.epoch(), piece, driver.stats.takeNews());
      if (driver.log(command) < piece.size()) {
        throw Failure.notNow("files of " + key.id() + " are on nodes that have since left");
      }
    }
    var _ = log(EDITION, Wire.encode(true));
    deferred = false;
    stages.clear();
  }

  private AcceptedAttempt asSaved(AcceptedAttempt it) {
    return new AcceptedAttempt(
        it.stage(),
        it.task(),
        it.worker(),
        it.boot(),
        it.summary(),
        it.digest(),
        files.save(it.files()));
  }

  <R> R logged(Function<Run, R> reader) {
    return leader.leadership.read(state -> reader.apply(state.runs().get(key.id())));
  }

  /** The kept files that this run wrote. */
  List<FileRef> own(Flow.Commit commit) {
    return commit.keep().stream().filter(this::isOwn).toList();
  }

  private boolean isOwn(FileRef file) {
    return FileNames.owner(file.name()).equals(key.id());
  }

  /**
   * The files of other runs that a commit keeps, and that must first be read through. A standing
   * order's later rounds have none, as their cost must follow the change; see
   * journal/inherited-files.md.
   */
  List<FileRef> toVerify(Flow.Commit commit) {
    return leader.leadership.read(
        state ->
            continuesOrder(state)
                ? List.of()
                : state.files().withListed(inherited(commit)).stream()
                    .flatMap(name -> state.files().find(name).stream())
                    .toList());
  }

  /** Whether an order has started both this run's job and the one that it builds on. */
  private boolean continuesOrder(ClusterState state) {
    RunTable runs = state.runs();
    return Stream.concat(
            Stream.of(key.id()), runs.get(key.id()).info().inputRuns().stream().limit(1))
        .map(id -> runs.find(id).flatMap(run -> runs.find(run.info().pin())))
        .allMatch(job -> job.filter(OwnJobs::isOwn).isPresent());
  }

  private List<String> inherited(Flow.Commit commit) {
    return commit.keep().stream().filter(file -> !isOwn(file)).map(FileRef::name).toList();
  }

  /** Those of the inherited files, and of the input that readers need too, that lack copies. */
  List<FileRef> endangered(Flow.Commit commit) {
    return leader.files.endangered(
        inherited(commit), List.of(key.id()), List.of(deferred ? round : commitsRoll()));
  }

  /** The same, but for a logged run no earlier call counts. */
  List<FileRef> endangeredNow(Flow.Commit commit) {
    if (!deferred) {
      leader.files.callRoll(commitsRoll());
    }
    return endangered(commit);
  }

  private String commitsRoll() {
    return key.id() + " commit";
  }

  /**
   * Has the run's own files saved or confirmed, beside the search for endangered ones. No wait may
   * come between this and the commit, as a holder could die in it.
   *
   * @return them with their holders, or empty if inherited files lack copies or a node has just
   *     gone down
   */
  Optional<List<FileRef>> confirmAtOnce(Flow.Commit commit) {
    BooleanSupplier lost = leader.files.watchNodes();
    FutureTask<List<FileRef>> saving = new FutureTask<>(() -> files.saveOrRestore(own(commit)));
    Thread.startVirtualThread(saving);
    try {
      boolean isSafe = endangeredNow(commit).isEmpty();
      // A slow node may answer the roll while it confirms the new files.
      boolean mayChange = !saving.isDone();
      long searchedAt = System.nanoTime();
      List<FileRef> saved = Waits.result(saving);
      if (Threads.passed(SLOW_SAVE, searchedAt)) {
        isSafe = endangeredNow(commit).isEmpty();
      } else if (mayChange && !isSafe) {
        isSafe = endangered(commit).isEmpty();
      }
      return isSafe && !lost.getAsBoolean() ? Optional.of(saved) : Optional.empty();
    } finally {
      saving.cancel(true);
    }
  }

  /**
   * Publishes the result.
   *
   * @param sizes the number of tasks of each logged stage
   * @param unlogged the kept files that the log does not know yet, with their confirmed holders
   */
  void commit(Flow.Commit commit, Map<String, Integer> sizes, List<FileRef> unlogged) {
    List<String> keep = commit.keep().stream().map(FileRef::name).toList();
    CommitRun command =
        new CommitRun(
                key.id(),
                key.epoch(),
                sizes,
                unlogged,
                keep,
                Wire.encode(commit.result()),
                driver.stats.all(),
                leader.leadership.now())
            .with(commit.lists());
    driver.log(leader.leadership.read(command::abridged));
  }

  @Override
  public void close() {
    files.close();
  }
}
