package org.evenmatch.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;

/**
 * The clients. Two writers fill one data set after another, while runners start, cancel, read and
 * drop jobs on it, a reader asks for parts of results, and a prober for each node asks it for
 * states. Beside them work the {@link LibraryClients}.
 */
final class Workload {
  /** How long an operation may keep answering "not now" once the faults have stopped. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private interface Step {
    void take(SplittableRandom random) throws IOException, InterruptedException;
  }

  private record Dataset(
      String name, Catalog catalog, AtomicInteger nextBatch, ReentrantReadWriteLock inUse) {}

  private record Job(String id, Dataset dataset, long started) {}

  private final History history;
  private final Reads reads;
  private final Writes writes;
  private final List<String> addresses;
  private final String prefix;
  private final LibraryClients libraries;
  private final SplittableRandom seeds;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();
  private final AtomicInteger datasetCount = new AtomicInteger();
  private final AtomicInteger nightlyCount = new AtomicInteger();
  private final List<Dataset> datasets = new CopyOnWriteArrayList<>();
  private final List<Job> jobs = new CopyOnWriteArrayList<>();
  private final Set<String> open = ConcurrentHashMap.newKeySet();
  private final AtomicLong newestCommitted = new AtomicLong();
  private volatile boolean stopping;
  private volatile boolean stuck;

  /** The prefix makes the names of this run's data sets unique in the cluster. */
  Workload(History history, Reads reads, Writes writes, List<String> addresses, String prefix) {
    this.history = history;
    this.reads = reads;
    this.writes = writes;
    this.addresses = addresses;
    this.prefix = prefix;
    libraries = new LibraryClients(history, reads, writes, prefix);
    seeds = new SplittableRandom(history.setup.seed());
  }

  void start(int runners) throws IOException, InterruptedException {
    long deadline = History.now() + TIMEOUT.toMillis();
    while (!openDataset(seeds)) {
      if (History.now() > deadline) {
        throw new IOException("the first load fails: " + history.ops().getLast());
      }
      Thread.sleep(500);
    }
    // Fewer runners mean a smaller machine, so the other clients slow down too.
    int pause = 8000 / runners;
    repeat(pause, this::write);
    repeat(pause, this::write);
    for (int i = 0; i < runners; i++) {
      repeat(200, this::runAndRead);
    }
    repeat(pause, this::readSomething);
    for (String address : addresses) {
      repeat(
          pause / 3, random -> recentJob(random).ifPresent(job -> reads.report(job.id(), address)));
    }
    repeat(pause / 10, libraries::change);
    repeat(pause, libraries::runAndLookUp);
    repeat(200, this::playNights);
  }

  /** The jobs that no runner has seen end. */
  List<String> openJobs() {
    return List.copyOf(open);
  }

  /** Whether a job that started after that time has committed. */
  boolean committedSince(long time) {
    return newestCommitted.get() > time;
  }

  /** Starts one more job now, however busy the runners are. It is done once that has committed. */
  Future<?> startJob() {
    clients.add(
        threads.submit(
            () -> {
              while (!stopping && !runToCommit(datasets.getLast())) {
                Thread.sleep(200);
              }
              return null;
            }));
    return clients.getLast();
  }

  private boolean runToCommit(Dataset dataset) throws IOException, InterruptedException {
    var lock = dataset.inUse().readLock();
    if (!lock.tryLock()) {
      return false;
    }
    try {
      return writes.run(dataset.name(), true, _ -> {}).ok();
    } finally {
      lock.unlock();
    }
  }

  /** Whether compaction is seen to have merged batches after that time. */
  boolean mergedSince(long time) {
    return libraries.mergedSince(time, seeds);
  }

  /** Stops the clients, runs a job on every data set that is left, and reads every result again. */
  void finish() throws IOException, InterruptedException, ExecutionException {
    stopping = true;
    for (Future<?> client : clients) {
      client.get();
    }
    while (!stuck && libraries.unfinished()) {
      insist("a change", () -> libraries.change(seeds));
    }
    libraries.awaitCompaction(seeds);
    insist("run on " + libraries.dataset, () -> writes.run(libraries.dataset, _ -> {}, seeds));
    for (Dataset dataset : datasets) {
      insist("run on " + dataset.name(), () -> writes.run(dataset.name(), _ -> {}, seeds));
    }
    List<Callable<Void>> rereads = new ArrayList<>();
    for (JobHistory job : JobHistory.of(history.ops())) {
      SplittableRandom random = seeds.split();
      if (!job.asked(Op.Kind.DROP_JOB, Long.MAX_VALUE)) {
        rereads.add(() -> reread(job, random));
      }
    }
    try (ExecutorService few = Executors.newFixedThreadPool(3)) {
      for (Future<Void> reread : few.invokeAll(rereads)) {
        reread.get();
      }
    }
    for (Op op : history.ops()) {
      if (op.kind == Op.Kind.RELOAD && op.ok()) {
        List<String> arguments = List.of("datasets", op.dataset);
        insist(op.dataset, () -> writes.onDataset(Op.Kind.DESCRIBE, op.dataset, arguments));
      }
    }
    insist("jobs", () -> reads.list(prefix));
    threads.shutdown();
  }

  private Void reread(JobHistory job, SplittableRandom random)
      throws IOException, InterruptedException {
    if (job.committed()
        || (job.ending().isEmpty()
            && insist("wait " + job.id(), () -> writes.onJob(Op.Kind.WAIT, job.id())))) {
      insist("pairs " + job.id(), () -> reads.rows(Op.of(Op.Kind.PAIRS, job.id()), random));
    }
    return null;
  }

  private interface Attempt {
    Op make() throws IOException, InterruptedException;
  }

  private boolean insist(String what, Attempt attempt) throws IOException, InterruptedException {
    if (stuck) {
      return false;
    }
    long deadline = History.now() + TIMEOUT.toMillis();
    Op op = attempt.make();
    for (; op.exit == 3; op = attempt.make()) {
      if (History.now() > deadline) {
        history.add(new Violation(Rule.STUCK, "after the faults, " + what + " still gives " + op));
        stuck = true;
        break;
      }
      Thread.sleep(500);
    }
    return op.ok();
  }

  private void repeat(int longestPause, Step step) {
    SplittableRandom random = seeds.split();
    clients.add(
        threads.submit(
            () -> {
              while (!stopping) {
                step.take(random);
                Thread.sleep(random.nextInt(longestPause));
              }
              return null;
            }));
  }

  /**
   * A data set whose first batch is not confirmed is left alone, as {@link Tags} needs that one.
   */
  private boolean openDataset(SplittableRandom random) throws IOException, InterruptedException {
    String name = prefix + "-" + datasetCount.incrementAndGet();
    Catalog catalog = history.setup.catalog(name);
    return writes.batch(name, 0, catalog.batch(0), random).ok()
        && datasets.add(
            new Dataset(name, catalog, new AtomicInteger(1), new ReentrantReadWriteLock()));
  }

  private void write(SplittableRandom random) throws IOException, InterruptedException {
    Dataset dataset = datasets.getLast();
    var lock = dataset.inUse().readLock();
    if (!lock.tryLock()) {
      return;
    }
    int number = dataset.nextBatch().getAndIncrement();
    try {
      if (number < Tags.BATCHES) {
        writes.batch(dataset.name(), number, dataset.catalog().batch(number), random);
      }
    } finally {
      lock.unlock();
    }
    if (number == Tags.BATCHES) {
      while (!stopping) {
        if (openDataset(random)) {
          retire(dataset, random);
          return;
        }
        Thread.sleep(500);
      }
    }
  }

  /** Drops most full data sets under the feet of a last job, which must still see every batch. */
  private void retire(Dataset dataset, SplittableRandom random)
      throws IOException, InterruptedException {
    if (random.nextInt(4) == 0) {
      return;
    }
    dataset.inUse().writeLock().lockInterruptibly();
    List<Future<?>> drop = new ArrayList<>();
    Op wait =
        writes.run(
            dataset.name(),
            id -> {
              jobs.add(new Job(id, dataset, History.now()));
              datasets.remove(dataset);
              drop.add(threads.submit(() -> writes.dropAndReload(dataset.name())));
            },
            random);
    join(drop);
    if (wait.ok()) {
      reads.rows(Op.of(Op.Kind.PAIRS, wait.job), random);
    }
  }

  private void runAndRead(SplittableRandom random) throws IOException, InterruptedException {
    Dataset dataset = datasets.getLast();
    var lock = dataset.inUse().readLock();
    if (!lock.tryLock()) {
      return;
    }
    long started = History.now();
    int cancelAfter = random.nextInt(8) == 0 ? random.nextInt(1500) : -1;
    List<Future<?>> cancel = new ArrayList<>();
    Op wait =
        writes.run(
            dataset.name(),
            id -> {
              lock.unlock();
              jobs.add(new Job(id, dataset, started));
              open.add(id);
              if (cancelAfter >= 0) {
                cancel.add(
                    threads.submit(
                        () -> {
                          Thread.sleep(cancelAfter);
                          return writes.onJob(Op.Kind.CANCEL, id);
                        }));
              }
            },
            random);
    String job = wait.job;
    if (job.isEmpty()) {
      lock.unlock();
      return;
    }
    wait = awaitEnd(wait);
    join(cancel);
    if (wait.ok()) {
      newestCommitted.accumulateAndGet(started, Math::max);
      reads.report(job);
      if (reads.rows(Op.of(Op.Kind.PAIRS, job), random).ok() && random.nextInt(3) == 0) {
        drop(job, random);
      }
    }
  }

  /** Follows each small batch of a further data set with a job that builds on the one before. */
  private void playNights(SplittableRandom random) throws IOException, InterruptedException {
    String name = prefix + Catalog.NIGHTLY + nightlyCount.incrementAndGet();
    Catalog catalog = history.setup.catalog(name);
    var dataset = new Dataset(name, catalog, new AtomicInteger(), new ReentrantReadWriteLock());
    for (int night = 0; night < Tags.BATCHES && !stopping; night++) {
      if (!writes.batch(name, night, catalog.batch(night), random).ok() && night == 0) {
        return;
      }
      Op wait =
          awaitEnd(
              writes.run(
                  name,
                  false,
                  id -> {
                    jobs.add(new Job(id, dataset, History.now()));
                    open.add(id);
                  }));
      if (wait.ok()) {
        reads.report(wait.job);
      }
    }
  }

  private Op awaitEnd(Op first) throws IOException, InterruptedException {
    Op wait = first;
    while (wait.exit == 3 && !wait.job.isEmpty() && !stopping) {
      wait = writes.onJob(Op.Kind.WAIT, wait.job);
    }
    open.remove(wait.job);
    return wait;
  }

  /** Mostly drops the job under a read, which then waits for long enough to see its files go. */
  private void drop(String job, SplittableRandom random) throws IOException, InterruptedException {
    if (random.nextInt(4) == 0) {
      writes.onJob(Op.Kind.DROP_JOB, job);
      return;
    }
    int pause = random.nextInt(5000);
    reads.rows(
        Op.of(random.nextInt(4) == 0 ? Op.Kind.ENTITIES : Op.Kind.PAIRS, job),
        () -> {
          writes.onJob(Op.Kind.DROP_JOB, job);
          Thread.sleep(pause);
        },
        random);
  }

  private void readSomething(SplittableRandom random) throws IOException, InterruptedException {
    if (jobs.isEmpty()) {
      return;
    }
    Job job = random.nextBoolean() ? recentJob(random).orElseThrow() : Catalog.pick(jobs, random);
    int choice = random.nextInt(10);
    Op op = Op.of(choice < 5 ? Op.Kind.PAIRS : Op.Kind.ENTITIES, job.id());
    // -7.3 is the exact score of records with nothing to compare.
    op.minScore = random.nextBoolean() ? null : Catalog.pick(List.of(-7.3, 0.0, 6.0), random);
    if (choice < 3) {
      op.records =
          Stream.generate(() -> job.dataset().catalog().someId(random)).limit(1 + choice).toList();
    }
    switch (choice) {
      case 8 -> writes.onJob(Op.Kind.VERIFY, job.id());
      case 9 -> reads.report(job.id());
      default -> reads.rows(op, random);
    }
  }

  private Optional<Job> recentJob(SplittableRandom random) {
    int count = jobs.size();
    return count == 0
        ? Optional.empty()
        : Optional.of(jobs.get(count - 1 - random.nextInt(Math.min(count, 5))));
  }

  private static void join(List<Future<?>> tasks) throws IOException, InterruptedException {
    try {
      for (Future<?> task : tasks) {
        task.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }
}
