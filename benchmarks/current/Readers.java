import module java.base;

import tools.jackson.databind.JsonNode;

/**
 * Sends one kind of read at a fixed rate, and keeps the answers for the audit. The n-th key is
 * asked in proportion to 1/n. A read is timed from when it was due.
 */
final class Readers<A> {
  /** Reads that are still unsent so long after the day count as endless. */
  private static final double GRACE_SECONDS = 10;

  /** The key is a place in the night's sample. No publication before {@code least} may answer. */
  record Read<A>(int key, long least, long due, long answered, A answer) {}

  final List<Read<A>> reads;

  private final int planned;
  private final long start;

  /** Returns once the day is over. */
  Readers(
      Catalogue catalogue, long start, int seconds, double rate, int callers, IntFunction<A> ask) {
    this.start = start;
    planned = (int) (rate * seconds);
    SplittableRandom random = new SplittableRandom(callers);
    int[] keys =
        IntStream.generate(() -> Traffic.zipf(random, catalogue.night.sample.size(), 1))
            .limit(planned)
            .toArray();
    Queue<Read<A>> done = new ConcurrentLinkedQueue<>();
    long end = start + Time.nanos(seconds + GRACE_SECONDS);
    Time.inParallel(
        planned,
        callers,
        number -> {
          long due = start + Time.nanos(number / rate);
          Time.sleepUntil(due);
          if (Time.now() < end) {
            long least = catalogue.watcher.latest();
            A answer = ask.apply(keys[number]);
            done.add(new Read<>(keys[number], least, due, Time.now(), answer));
          }
        });
    reads = List.copyOf(done);
  }

  /** An answer is the {@linkplain Publications#digest digest} of the entity, or 0 for none. */
  static Readers<Long> lookUps(Catalogue catalogue, long start, int seconds, double rate) {
    return new Readers<>(
        catalogue,
        start,
        seconds,
        rate,
        512,
        key -> {
          JsonNode entity =
              catalogue.entity("record=" + catalogue.night.sample.get(key).id()).orElse(null);
          if (entity == null) {
            return 0L;
          }
          long members =
              entity
                  .get("members")
                  .valueStream()
                  .mapToLong(id -> Partition.hash(id.asString()))
                  .sum();
          return Publications.digest(entity.get("entity_id").asString(), members);
        });
  }

  /** An answer is the table's text. */
  static Readers<String> matches(Catalogue catalogue, long start, int seconds, double rate) {
    Form form = catalogue.night.form;
    String path = "datasets/" + catalogue.dataset + "/match?input_format=" + form.format();
    Map<Integer, byte[]> bodies = new ConcurrentHashMap<>();
    return new Readers<>(
        catalogue,
        start,
        seconds,
        rate,
        128,
        key -> {
          byte[] body = bodies.computeIfAbsent(key, _ -> form.bytes(probe(catalogue.night, key)));
          return Api.ok(catalogue.cluster.api.call("POST", path, body)).text();
        });
  }

  /** What {@code match} is asked: a copy of a record, under an id of its own. */
  static Version probe(Night night, int key) {
    return new Version("probe:p" + key, 1, false, night.sample.get(key).model(), 0, 0);
  }

  String summary(String name) {
    DoubleStream unsent =
        DoubleStream.generate(() -> Double.POSITIVE_INFINITY).limit(planned - reads.size());
    DoubleStream millis = reads.stream().mapToDouble(read -> (read.answered - read.due) / 1e6);
    long last = reads.stream().mapToLong(Read::answered).max().orElse(start + 1);
    return "%s: %s; %d of %d answered, %.0f a second"
        .formatted(
            name,
            Sample.of(DoubleStream.concat(millis, unsent)).tail("ms"),
            reads.size(),
            planned,
            reads.size() * 1e9 / (last - start));
  }
}
