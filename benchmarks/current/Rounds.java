import module java.base;

/** Times rounds: a load, its job, the job's entities and its publication. */
final class Rounds {
  private Rounds() {}

  /** Each round starts on quiet nodes, and is charged until they are quiet again. */
  static String alone(Catalogue catalogue, int changes, int repeats) {
    Cluster cluster = catalogue.cluster;
    DoubleStream.Builder walls = DoubleStream.builder();
    DoubleStream.Builder costs = DoubleStream.builder();
    DoubleStream.Builder files = DoubleStream.builder();
    DoubleStream.Builder entries = DoubleStream.builder();
    cluster.awaitQuiet();
    for (int repeat = 0; repeat < repeats; repeat++) {
      double filesBefore = cluster.files();
      double entriesBefore = cluster.logEntries();
      costs.add(cluster.cost(() -> walls.add(catalogue.round(changes))));
      files.add(cluster.files() - filesBefore);
      entries.add(cluster.logEntries() - entriesBefore);
    }
    return "round of %d: %s s, %s processor s, %s more copies, %s log entries"
        .formatted(
            changes,
            Sample.of(walls.build()).range(3),
            Sample.of(costs.build()).range(2),
            Sample.of(files.build()).range(0),
            Sample.of(entries.build()).range(0));
  }

  /** Rounds of one record without a pause. The last line is compared with the first. */
  static String chain(Catalogue catalogue, int rounds, int every) {
    Cluster cluster = catalogue.cluster;
    List<Double> means = new ArrayList<>();
    List<Double> files = new ArrayList<>();
    for (int done = 0; done < rounds; done += every) {
      int count = Math.min(every, rounds - done);
      double seconds = cluster.seconds();
      double entries = cluster.logEntries();
      Optional<Machine> machine = Machine.now();
      Sample walls = Sample.of(DoubleStream.generate(() -> catalogue.round(1)).limit(count));
      means.add(DoubleStream.of(walls.values()).sum() / count);
      files.add(cluster.files());
      System.out.printf(
          "to round %d: mean %.3f s, %s; %.2f processor s and %.0f log entries each; %.0f copies%n",
          done + count,
          means.getLast(),
          walls.tail("s"),
          (cluster.seconds() - seconds) / count,
          (cluster.logEntries() - entries) / count,
          files.getLast());
      machine.map(Machine::since).ifPresent(System.out::println);
    }
    return "round %d over round %d: time %.2f, files %.2f"
        .formatted(
            rounds,
            Math.min(every, rounds),
            means.getLast() / means.getFirst(),
            files.getLast() / files.getFirst());
  }
}
