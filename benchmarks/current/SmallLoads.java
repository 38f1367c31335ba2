import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Loads of one to ten changes at random moments, with no job beside them. A source is as busy as it
 * is large. A load is timed from when it was due, and the receipts must add up to the live records.
 */
final class SmallLoads {
  private static final int CONNECTIONS = 512;

  private record Due(long at, String source, byte[] body) {}

  private final Api api;
  private final List<Due> loads = new ArrayList<>();

  SmallLoads(Api api, List<Version> sample, int rate, int seconds) {
    this.api = api;
    Map<String, List<Version>> bySource =
        sample.stream().collect(Collectors.groupingBy(Version::source));
    SplittableRandom random = new SplittableRandom(31L * rate + seconds);
    for (double at = 0; (at += random.nextExponential() / rate) < seconds; ) {
      String source = sample.get(random.nextInt(sample.size())).source();
      List<Version> own = bySource.get(source);
      List<Version> changes = new ArrayList<>();
      for (int left = 1 + random.nextInt(10); left > 0; left--) {
        Version old = own.get(Traffic.zipf(random, own.size(), 100));
        int kind = random.nextInt(10);
        String id = kind < 3 ? source + ":n" + random.nextInt(1 << 30) : old.id();
        changes.add(new Version(id, 1, kind >= 8, old.model(), 20 + random.nextInt(900), 0));
      }
      loads.add(new Due(Time.nanos(at), source, Form.MARC.file(changes)));
    }
  }

  /** Returns the loads' milliseconds. */
  Collection<Double> send() {
    JsonNode before = api.get("datasets/match");
    Queue<Double> millis = new ConcurrentLinkedQueue<>();
    Queue<JsonNode> receipts = new ConcurrentLinkedQueue<>();
    long start = Time.now();
    Time.inParallel(
        loads.size(),
        CONNECTIONS,
        number -> {
          Due load = loads.get(number);
          Time.sleepUntil(start + load.at());
          receipts.add(
              api.change(
                  "datasets/match/batches?format=marc&source=" + load.source(), load.body()));
          millis.add((Time.now() - start - load.at()) / 1e6);
        });
    JsonNode after = api.get("datasets/match");
    long uncounted = receipts.stream().filter(receipt -> !receipt.has("added")).count();
    if (uncounted == 0 && before.hasNonNull("live")) {
      long gained =
          receipts.stream()
              .mapToLong(each -> each.get("added").asLong() - each.get("removed").asLong())
              .sum();
      if (before.get("live").asLong() + gained != after.get("live").asLong()) {
        throw new IllegalStateException("the receipts do not add up to the live records");
      }
    }
    System.out.printf(
        "%d receipts without counts; %d batches before, %d after%n",
        uncounted, before.get("batches").size(), after.get("batches").size());
    return millis;
  }
}
