import module java.base;

/** The day: loads come at random moments, however far behind the cluster is, and readers ask. */
final class Day {
  private static final double MEAN_LOAD = 5.5;
  private static final double TARGET_SECONDS = 10;
  private static final long PROGRESS_EVERY = Time.nanos(10);

  final List<String> figures = new ArrayList<>();
  Readers<Long> lookUps;
  Readers<String> matches;

  private final Catalogue catalogue;
  private final Options options;
  private final int seconds;
  private final Integer killAt;
  private final List<Load> loads = new ArrayList<>();
  private final DoubleStream.Builder lateness = DoubleStream.builder();
  private volatile boolean over;
  private double healedAfter;
  private long publications;
  private Optional<String> machine;

  /** With {@code killAt} null, no node is killed. */
  Day(Catalogue catalogue, Options options, int seconds, Integer killAt) {
    this.seconds = seconds;
    this.killAt = killAt;
    this.catalogue = catalogue;
    this.options = options;
    plan();
    Duration clientBefore = clientTime();
    double cost = catalogue.cluster.cost(this::play);
    describe(cost, clientTime().minus(clientBefore));
  }

  /** Each load gets the moment at which it is due, counted from the day's start. */
  private void plan() {
    SplittableRandom random = new SplittableRandom(options.seed);
    DoubleSupplier gap = () -> random.nextExponential() * MEAN_LOAD / options.changes;
    for (double second = gap.getAsDouble(); second < seconds; second += gap.getAsDouble()) {
      loads.add(catalogue.traffic.smallLoad());
      loads.getLast().due = Time.nanos(second);
    }
    int every = options.dumpEvery;
    for (double second = every / 2.0; every > 0 && second < seconds; second += every) {
      loads.add(catalogue.traffic.dump());
      loads.getLast().due = Time.nanos(second);
    }
    loads.sort(Comparator.comparingLong(load -> load.due));
  }

  private void play() {
    catalogue.watcher.setEager(true);
    long first = catalogue.watcher.latest();
    Optional<Machine> before = Machine.now();
    long start = Time.now() + Time.nanos(1);
    List<CompletableFuture<Void>> others = new ArrayList<>();
    others.add(
        Time.background(
            () -> lookUps = Readers.lookUps(catalogue, start, seconds, options.lookUps)));
    others.add(
        Time.background(
            () -> matches = Readers.matches(catalogue, start, seconds, options.matches)));
    if (killAt != null) {
      long moment = start + Time.nanos(killAt);
      others.add(
          Time.background(() -> healedAfter = catalogue.cluster.killLeaderAndAnother(moment)));
    }
    loads.forEach(load -> load.due += start);
    if (options.progress) {
      Time.background(() -> showProgress(start));
    }
    for (Load load : loads) {
      Time.sleepUntil(load.due);
      lateness.add((Time.now() - load.due) / 1e6);
      Time.background(() -> {
        catalogue.send(load);
        catalogue.publisher.changed();
      });
    }
    others.forEach(CompletableFuture::join);
    catalogue.awaitVisible(loads);
    over = true;
    catalogue.watcher.setEager(false);
    publications = catalogue.watcher.latest() - first;
    machine = before.map(Machine::since);
  }

  /** A stall shows while it lasts, with the clock's time for comparing logs. */
  private void showProgress(long start) {
    for (long from = start; ; from += PROGRESS_EVERY) {
      Time.sleepUntil(from + PROGRESS_EVERY);
      if (over) {
        return;
      }
      long since = from;
      long now = Time.now();
      List<Load> open =
          loads.stream().filter(load -> load.due < now && !load.visible.isDone()).toList();
      System.out.printf(
          "%tT second %.0f: publication %d; %d loads unsaved, %d unpublished, for %.1f s; waits: %s%n",
          LocalTime.now(),
          Time.secondsSince(start),
          catalogue.watcher.latest(),
          open.stream().filter(load -> !load.saved.isDone()).count(),
          open.size(),
          open.isEmpty() ? 0 : Time.secondsSince(open.getFirst().due),
          Sample.of(
                  loads.stream()
                      .filter(load -> load.visible.isDone() && load.visibleAt >= since)
                      .mapToDouble(Load::waited))
              .range(1));
    }
  }

  private void describe(double cost, Duration client) {
    List<Load> small = loads.stream().filter(load -> !load.isDump()).toList();
    Sample waits =
        Sample.of(
            small.stream()
                .flatMapToDouble(load -> load.changes.stream().mapToDouble(_ -> load.waited())));
    int changes = waits.values().length;
    figures.add(
        "day of %d s: %.0f processor s on the nodes, %d in this client, whose clock was late by: %s"
            .formatted(seconds, cost, client.toSeconds(), Sample.of(lateness.build()).tail("ms")));
    machine.ifPresent(figures::add);
    if (options.lookUps > 0) {
      figures.add(lookUps.summary("entity"));
    }
    if (options.matches > 0) {
      figures.add(matches.summary("match"));
    }
    if (small.size() < loads.size()) {
      figures.add(
          loads.stream()
              .filter(Load::isDump)
              .map(dump -> "%d changes in %.2f s".formatted(dump.changes.size(), dump.waited()))
              .collect(Collectors.joining(", ", "dumps: ", "")));
    }
    if (killAt != null) {
      figures.add(
          "two nodes killed at second %d: healed after %.1f s".formatted(killAt, healedAfter));
    }
    if (changes > 0) {
      figures.add(
          "saved: "
              + Sample.of(small.stream().mapToDouble(load -> (load.savedAt - load.due) / 1e9))
                  .tail("s"));
      long inTime = DoubleStream.of(waits.values()).filter(wait -> wait <= TARGET_SECONDS).count();
      figures.add(
          "published: %s; %.1f%% of %d changes within 10 s, in %d publications"
              .formatted(waits.tail("s"), 100.0 * inTime / changes, changes, publications));
    }
  }

  private static Duration clientTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
