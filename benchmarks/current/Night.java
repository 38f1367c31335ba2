import module java.base;

import org.evenmatch.generate.Oracle;
import org.evenmatch.generate.PartWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Loads the night part by part, and keeps the records that the traffic will use. */
final class Night {
  private static final int KEPT = 200_000;
  private static final int RECORDS_IN_A_PART = 250_000;
  private static final int RECORDS_IN_A_RUN = 50;
  private static final int MOST_RUNS = 4;
  private static final int LANES = 4;

  /** The places in the answer to {@code generate --sample} of a member of each giant. */
  private static final List<Integer> GIANTS_IN_SAMPLE = List.of(0, 3, 4, 5, 6);

  /** An even sample, in random order. */
  final List<Version> sample = new ArrayList<>();

  /** The smallest source. It changes only by dumps. */
  final List<Version> dumped = new ArrayList<>();

  /** The ids of all records that share a key with some member of each giant. */
  final Set<String> giants = new HashSet<>();

  final Form form;

  private final Launcher launcher;
  private final String dataset;
  private final long seed;
  private final List<?> generate;
  private final org.evenmatch.generate.Night plan;

  Night(Cluster cluster, Form form, String dataset, String scale, long seed) {
    this.form = form;
    this.dataset = dataset;
    this.seed = seed;
    launcher = cluster.launcher;
    generate =
        Stream.concat(
                Stream.of("generate", "--scale", scale, "--seed", seed),
                Stream.ofNullable(form == Form.MARC ? "--marc" : null))
            .toList();
    plan = org.evenmatch.generate.Night.atScale(form.profile(), Double.parseDouble(scale), seed);
  }

  /** Loads the night, and keeps some of its records. */
  void load() throws IOException {
    Path folder = Files.createTempDirectory(launcher.scratch(), dataset);
    int parts = (int) Math.ceilDiv(plan.records(), RECORDS_IN_A_PART);
    double share = (double) KEPT / plan.records();
    Time.inParallel(parts, LANES, part -> loadPart(folder, part, parts, share));
    findGiants();
  }

  /** Makes only the kept records, in short runs. They are others than so many earlier runs had. */
  void sample(int again) {
    int parts = (int) (plan.records() / RECORDS_IN_A_RUN);
    int stride = Math.max(MOST_RUNS, parts / (KEPT / RECORDS_IN_A_RUN));
    PartWriter writer = new PartWriter(plan, parts);
    for (int part = again; part < parts; part += stride) {
      for (String source : writer.sources(part)) {
        sample.addAll(print(writer, part, source));
      }
    }
    findGiants();
  }

  /** Ends the preparation, once the cluster has all sources. */
  void finish(Api api) {
    sample.sort(Comparator.comparing(Version::id));
    Collections.shuffle(sample, new Random(seed));
    JsonNode smallest =
        api.get("datasets/" + dataset)
            .get("sources")
            .valueStream()
            .min(Comparator.comparingLong(source -> source.get("counts").get("records").asLong()))
            .orElseThrow();
    dumped.addAll(print(new PartWriter(plan, 1), 0, smallest.get("name").asString()));
  }

  private void findGiants() {
    Oracle oracle = new Oracle(plan, form.giantsJobFile());
    List<String> some = oracle.sample(7);
    oracle.pairsOf(
        GIANTS_IN_SAMPLE.stream().map(some::get).toList(),
        pair -> Collections.addAll(giants, pair.left(), pair.right()));
  }

  private List<Version> print(PartWriter writer, int part, String source) {
    try {
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      writer.print(part, source, false, false, file);
      return read(source, new ByteArrayInputStream(file.toByteArray()), () -> true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadPart(Path folder, int part, int parts, double share) {
    Path out = folder.resolve("part" + part);
    String written = launcher.run(generate, "--parts", parts, "--part", part, "--out", out);
    List<JsonNode> files =
        JsonMapper.shared().readTree(written).get("files").valueStream().toList();
    List<String> paths = files.stream().map(file -> file.get("path").asString()).toList();
    launcher.run("load", dataset, paths, "--source-pattern", "([^/]+)-part[0-9]+[.]");
    Random random = new Random(part);
    for (JsonNode file : files) {
      Path path = Path.of(file.get("path").asString());
      try (InputStream in = Files.newInputStream(path)) {
        List<Version> kept =
            read(file.get("source").asString(), in, () -> random.nextDouble() < share);
        synchronized (sample) {
          sample.addAll(kept);
        }
        Files.delete(path);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private List<Version> read(String source, InputStream file, BooleanSupplier keep)
      throws IOException {
    return form.records(file, keep).stream().map(record -> form.generated(source, record)).toList();
  }
}
