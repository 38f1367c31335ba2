import module java.base;

import picocli.CommandLine;

/** Takes the steps that {@link Options} names, and prints their figures again at the end. */
final class Benchmark {
  private static final String WARM_SCALE = "0.00002";

  private final List<String> figures = new ArrayList<>();

  void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    Locale.setDefault(Locale.ROOT);
    List<String[]> groups = groups(arguments);
    Options options = CommandLine.populateCommand(new Options(), groups.getFirst());
    if (options.help) {
      CommandLine.usage(new Options(), System.out);
      return;
    }
    for (String[] group : groups) {
      if (CommandLine.populateCommand(new Options(), group).killAt != null
          && (options.cluster != null || group != groups.getLast())) {
        throw new IllegalArgumentException(
            "--kill-at must be in the last group, and kills only the nodes that this program starts");
      }
    }
    Cluster cluster = new Cluster(options);
    cluster.api.limitTo(options.called);
    warmUp(cluster, options);
    Night night = new Night(cluster, options.form(), options.dataset, options.scale, options.seed);
    if (options.loaded) {
      night.sample(options.again);
      System.out.println("sampled");
      awaitPublication(cluster, options.dataset);
    } else {
      night.load();
      System.out.println("loaded");
    }
    night.finish(cluster.api);
    double before = cluster.awaitQuiet();
    long start = Time.now();
    Catalogue catalogue = new Catalogue(cluster, options.dataset, night, options);
    double took = Time.secondsSince(start);
    print(
        "%s records at scale %s, published by %s in %.1f s and %.0f processor s"
            .formatted(
                cluster
                    .api
                    .get("datasets/" + options.dataset + "/published/summary")
                    .get("records"),
                options.scale,
                catalogue.publisher instanceof Publisher.Follow ? "follow" : "a loop in the client",
                took,
                cluster.awaitQuiet() - before));
    List<Day> days = new ArrayList<>();
    for (String[] group : groups) {
      // Parsing the first group again would turn its flags off.
      if (group != groups.getFirst()) {
        CommandLine.populateCommand(options, group);
      }
      take(catalogue, options, days);
    }
    catalogue.stop();
    Audit audit = new Audit(catalogue, days);
    System.out.println(options.spotChecks ? audit.spotCheck() : audit.run(options.samples));
    System.out.println("== Every checked answer was right ==");
    figures.forEach(System.out::println);
  }

  /** Others load and publish the night meanwhile. */
  private static void awaitPublication(Cluster cluster, String dataset) {
    String path = "datasets/" + dataset + "/published/summary";
    while (cluster.api.call("GET", path, Api.NO_BODY).status() != 200) {
      Time.sleep(1_000);
    }
  }

  /** Splits the arguments at each {@code then}. */
  private static List<String[]> groups(String[] arguments) {
    List<String[]> groups = new ArrayList<>();
    for (int from = 0, to = 0; to <= arguments.length; to++) {
      if (to == arguments.length || arguments[to].equals("then")) {
        groups.add(Arrays.copyOfRange(arguments, from, to));
        from = to + 1;
      }
    }
    return groups;
  }

  private void take(Catalogue catalogue, Options options, List<Day> days) {
    catalogue.cluster.api.limitTo(options.called);
    for (Options.Step step : options.steps) {
      switch (step) {
        case rounds ->
            options.sizes.forEach(size -> print(Rounds.alone(catalogue, size, options.repeats)));
        case chain -> print(Rounds.chain(catalogue, options.rounds, options.every));
        case day -> {
          days.add(new Day(catalogue, options, options.seconds, options.killAt));
          days.getLast().figures.forEach(this::print);
        }
      }
    }
  }

  /** The nodes run the same job file on another data set. That warms this client too. */
  private static void warmUp(Cluster cluster, Options options) throws IOException {
    if (options.warm == 0) {
      return;
    }
    String dataset = options.dataset + "-warm";
    Night night = new Night(cluster, options.form(), dataset, WARM_SCALE, options.seed + 1);
    night.load();
    night.finish(cluster.api);
    Catalogue catalogue = new Catalogue(cluster, dataset, night, options);
    for (int round = 0; round < options.warm; round++) {
      catalogue.round(round % 10 == 0 ? 100 : 1);
    }
    if (options.steps.contains(Options.Step.day)) {
      new Day(catalogue, options, options.warm, null);
    }
    catalogue.stop();
  }

  private void print(String line) {
    figures.add(line);
    System.out.println(line);
  }
}
