package org.evenmatch.match.layer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.result.ResultHead;
import org.evenmatch.result.ScoreSummary;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.Flow;

/**
 * A seeded catalogue that changes night by night, with its layered result and a full job's. Each
 * layer is cut out of the full job's files, so that only masks, weights and readers are on trial.
 */
public final class LayeredHistory {
  /** Kinds of models, which store and count their pairs differently. */
  public enum Model {
    /** Counted by outcome. */
    NARROW,
    /** Factored pages, counted by score. */
    WHOLE_WEIGHTS,
    /** Factored pages, counted by outcome, and bins if there are pairs enough. */
    ANY_WEIGHTS
  }

  private static final int FIELDS = 16;

  private final MemoryFiles files;
  private final Path scratch;
  private final Random random;
  private final int size;
  private final int mostWorkers;
  private final SortedMap<String, Map<String, List<String>>> live = new TreeMap<>();
  private String job;
  private Snapshot snapshot;
  private MatchResult full;
  private Manifest layered;
  private FileRef head;
  private String jobOfHead;

  /** Layers below this size are folded. */
  int smallBytes;

  private boolean frequent;

  public LayeredHistory(MemoryFiles files, Path scratch, int seed, int size, Model model) {
    this(files, scratch, seed, size, model, 7);
  }

  LayeredHistory(
      MemoryFiles files, Path scratch, int seed, int size, Model model, int mostWorkers) {
    this.mostWorkers = mostWorkers;
    this.files = files;
    this.scratch = scratch;
    this.size = size;
    random = new Random(seed * 1_000_003L);
    IntStream.range(0, size).forEach(number -> live.put("r" + number, record()));
    job = job(model);
    snapshot = store(live);
    full = runInFull();
    layered = full();
    head = full.manifest();
    jobOfHead = job;
  }

  /** The next night has new weights, a new prior and a new threshold. */
  public void reweigh(Model model) {
    job = job(model);
    full = runInFull();
  }

  /** From now on, short files of tiles are joined too. */
  public void follow(int small) {
    smallBytes = small;
    frequent = true;
  }

  void useThreshold(double threshold) {
    job = job.replaceFirst("threshold: [^,]+", "threshold: " + threshold);
    full = runInFull();
  }

  /** Adds, changes or deletes up to so many records. */
  public void night(int changes) {
    night(changes, 0.25, _ -> {});
  }

  /** A night whose mask is made from spoiled copies of the versions that went. */
  void spoiledNight(int changes, Consumer<SortedMap<String, Map<String, List<String>>>> spoil) {
    night(changes, 0.25, spoil);
  }

  private void night(
      int changes, double deleted, Consumer<SortedMap<String, Map<String, List<String>>>> spoil) {
    SortedMap<String, Map<String, List<String>>> went = new TreeMap<>();
    SortedMap<String, Map<String, List<String>>> came = new TreeMap<>();
    for (int number : random.ints(changes, 0, size * 5 / 4).distinct().toArray()) {
      String id = "r" + number;
      if (live.containsKey(id)) {
        went.put(id, live.remove(id));
      }
      if (random.nextDouble() >= deleted) {
        came.put(id, record());
      }
    }
    Histogram gone = cutOut(full(), went.keySet()).histogram(outcomes());
    live.putAll(came);
    snapshot = store(live);
    full = runInFull();
    Manifest layer = came.isEmpty() ? null : cutOut(full(), came.keySet());
    spoil.accept(went);
    Snapshot old = store(went);
    Flow next =
        flow -> {
          JobSpec spec = JobFile.parse(job);
          JobSpec before = JobFile.parse(jobOfHead);
          FileLists lists = new FileLists();
          ResultHead parent =
              NextLayer.weighed(
                  flow, lists, job, spec, ResultHead.read(files, head, before), before);
          List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, old, Set.of());
          NextLayer.Sizes sizes = new NextLayer.Sizes(smallBytes, Long.MAX_VALUE, 1, frequent);
          ResultHead result =
              new NextLayer(flow, lists, job, spec, parent, parts, sizes).finish(layer, gone);
          return new Flow.Commit(result.save(flow.sink()), List.of());
        };
    head = (FileRef) new LocalFlows(3, files).run(next).commit().result();
    jobOfHead = job;
    layered = read(head);
  }

  /** Adds a member of the giant that is not among some records. */
  void addUnchangedRecord(Map<String, Map<String, List<String>>> went) {
    live.entrySet().stream()
        .filter(record -> !went.containsKey(record.getKey()))
        .filter(record -> record.getValue().get("key").contains("k0"))
        .limit(1)
        .forEach(record -> went.put(record.getKey(), record.getValue()));
  }

  void deleteHalf() {
    night(size, 1, _ -> {});
  }

  public String job() {
    return job;
  }

  private String job(Model model) {
    double[] exact =
        DoubleStream.generate(() -> 2 * weight(model))
            .limit(model == Model.NARROW ? 3 : FIELDS)
            .toArray();
    double prior = -weight(model);
    double threshold = prior + DoubleStream.of(exact).sum() * (model == Model.NARROW ? 0.8 : 0.45);
    String comparisons =
        IntStream.range(0, exact.length)
            .mapToObj(
                field ->
                    "{field: f%d, levels: [{exact: true, weight: %s}, {levenshtein: 1, weight: %s}], else: %s}"
                        .formatted(field, exact[field], weight(model), -weight(model)))
            .collect(Collectors.joining(", "));
    return "{dataset: d, blocking: [[key], [tags]], prior: %s, threshold: %s, entities: {apart_below: 0}, compare: [%s]}"
        .formatted(prior, threshold, comparisons);
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public MatchResult fullResult() {
    return full;
  }

  public Manifest full() {
    return read(full.manifest());
  }

  public Manifest layered() {
    return layered;
  }

  public Outcomes outcomes() {
    return new Outcomes(JobFile.parse(job).model());
  }

  private Manifest read(FileRef manifest) {
    return Manifest.read(files, manifest, JobFile.parse(job));
  }

  private double weight(Model model) {
    return model == Model.ANY_WEIGHTS ? random.nextDouble(1, 3) : random.nextInt(2, 7) / 2.0;
  }

  /** One giant, some blocks that are scored as tiles, and many small ones that overlap them. */
  private Map<String, List<String>> record() {
    Map<String, List<String>> record = new HashMap<>();
    int kind = random.nextInt(10);
    record.put("key", List.of("k" + random.nextInt(kind < 5 ? 1 : kind < 7 ? 3 : size / 8)));
    record.put(
        "tags",
        random.ints(random.nextInt(3), 0, size / 3).distinct().mapToObj(n -> "t" + n).toList());
    for (int field = 0; field < FIELDS; field++) {
      int value = random.nextInt(-1, 4);
      record.put(
          "f" + field, value < 0 ? List.of() : List.of(List.of("aa", "ab", "cc", "dd").get(value)));
    }
    return record;
  }

  private Snapshot store(SortedMap<String, Map<String, List<String>>> records) {
    if (records.isEmpty()) {
      return new Snapshot(List.of());
    }
    Map<String, Column> columns = new HashMap<>();
    for (String field : records.firstEntry().getValue().keySet()) {
      columns.put(field, Column.of(records.values().stream().map(row -> row.get(field)).toList()));
    }
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      Column ids = Column.of(records.keySet().stream().map(List::of).toList());
      writer.accept(new RecordChunk(ids, columns, new BitSet()));
      return new Snapshot(List.of(writer.finish(null, false)));
    }
  }

  /** The number of workers varies, and with it the shards and the blocks that are split. */
  private MatchResult runInFull() {
    LocalFlows flows = new LocalFlows(1 + random.nextInt(mostWorkers), files);
    return (MatchResult) flows.run(new MatchFlow(job, snapshot)).commit().result();
  }

  /** A result with only the pairs that have one of some records. */
  private Manifest cutOut(Manifest whole, Set<String> ids) {
    Histogram pairs = new Histogram(outcomes());
    List<Manifest.Part> parts = new ArrayList<>();
    for (MaskedFile part : whole.sources()) {
      long before = pairs.pairs();
      ByteWriter out = new ByteWriter();
      out.write(files.read(part.file(), 0, 1));
      for (ResultFile.Section section : ResultFile.read(files, part).sections()) {
        Column members = section.ids();
        BitSet wanted = new BitSet();
        IntStream.range(0, members.rows())
            .filter(row -> ids.contains(members.text(row)))
            .forEach(wanted::set);
        out.writeSized(section.packedIds(), 0, section.packedIds().length);
        out.writeVar(section.pages().size());
        for (ResultFile.Page page : section.pages()) {
          CodePage codes = cutOut(page, wanted);
          pairs.add(codes);
          page.shape().writeTo(out);
          codes.writeTo(out);
        }
      }
      parts.add(new Manifest.Part(files.save(out), pairs.pairs() - before));
    }
    ScoreSummary scores = whole.scores();
    return Manifest.of(
        whole.revisions(),
        parts,
        whole.index(),
        pairs,
        scores.maxScores(),
        new ScoreSummary.Kept(scores.kept().threshold(), new TreeMap<>()));
  }

  private static CodePage cutOut(ResultFile.Page page, BitSet wanted) {
    long[] places = new long[page.places()];
    Arrays.fill(places, Scorer.SKIPPED);
    CodePage.Levels levels = page.codes().levels();
    int[] place = new int[1];
    CodePage.Visitor pairs =
        page.shape()
            .toPairs(
                (left, right, index) -> {
                  if (wanted.get(left) || wanted.get(right)) {
                    places[place[0]] = levels.outcome(place[0], index);
                  }
                });
    boolean[] scored = page.select(_ -> true);
    if (scored != null) {
      page.codes()
          .scan(
              scored,
              (at, index) -> {
                place[0] = at;
                pairs.accept(at, index);
              });
    }
    return CodePage.of(places, places.length);
  }
}
