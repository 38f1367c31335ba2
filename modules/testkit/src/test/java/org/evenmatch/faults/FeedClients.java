package org.evenmatch.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A union catalogue in MARC. The {@link Feeds} deliver, {@code sync} loads, and an order follows.
 * Some syncs are killed, and some have a rival. Harvesters keep up with {@code serve}, a reviewer
 * decides on near misses, and an operator surveys the sources.
 */
final class FeedClients extends PatientClients {
  /** A harvester's set, which is empty for all, and its next {@code from}. */
  private final Map<String, String> harvesters =
      new ConcurrentHashMap<>(Map.of("", "", Feeds.WEST, ""));

  private final Commands commands;
  private final Path folder;
  private final Feeds feeds;
  private final OaiFeed west = new OaiFeed();
  private final Servers servers;
  private int step;
  private int decisions;
  private long recorded;

  FeedClients(
      Http http, Writes writes, History history, Commands commands, Path scratch, String prefix)
      throws IOException {
    super(http, writes, history, "union-" + prefix);
    this.commands = commands;
    folder = scratch.resolve("feeds");
    feeds = new Feeds(history.setup.seed());
    servers = new Servers(commands, history, dataset, scratch);
    for (String each : List.of("north", "south", "south-gone")) {
      Files.createDirectories(folder.resolve(each));
    }
    String sources =
        """
        dataset: %s
        sources:
          south: {changes: south, deletions: south-gone, order: '[0-9]{6}'}
          west: {oai: '%s', metadata_prefix: marc21, id: oai-end, oai_prefix: 'oai:west:'}
        """
            .formatted(dataset, west.url());
    Files.writeString(folder.resolve("two.yaml"), sources);
    Files.writeString(folder.resolve("all.yaml"), sources + "  north: {dumps: north}\n");
    Files.writeString(folder.resolve("job.yaml"), FeedRules.jobFile(dataset));
    beside(this::begin);
  }

  /** Stops the clients, waits for the last delivery to be published, and harvests once more. */
  void finish() throws InterruptedException, ExecutionException {
    if (stop()) {
      start(
              random -> {
                sync(true, random);
                for (String set : List.copyOf(harvesters.keySet())) {
                  harvest(set, random);
                }
                readMerged(http, latest(http, random), random);
                recordPublications(random);
              })
          .get();
    }
    servers.stop();
  }

  /**
   * Reads a cluster that was restored from the backup, lets two feeds catch up, and follows again.
   * The dumps stay out, as what is held depends on which of them were skipped.
   */
  void readRestored(Commands restored, Op backup)
      throws IOException, GeneralSecurityException, InterruptedException, ExecutionException {
    long seen = highest(Op.Kind.FEED_READ, op -> isRound(op) && op.end < backup.start);
    long confirmed = highest(Op.Kind.SYNC, op -> op.ok() && op.end < backup.start);
    long begun = highest(Op.Kind.SYNC, op -> op.start < backup.end);
    if (seen == 0) {
      return;
    }
    var node = new Http(restored.cluster);
    start(
            random -> {
              long publication = latest(node, random);
              readMerged(node, publication, random);
              readSources(node, confirmed, begun, Feeds.SOURCES, random);
              insist(() -> runSync(restored, "two.yaml", false, 0));
              readSources(node, step, step, List.of(Feeds.SOUTH, Feeds.WEST), random);
              follow(restored);
              history.add(
                  read(node, "published?format=csv", random)
                      .as(FeedChecker.RESTORED, seen, publication));
            })
        .get();
  }

  private static boolean isRound(Op op) {
    return op.about.equals(FeedChecker.ROUND);
  }

  private long highest(Op.Kind kind, Predicate<Op> wanted) {
    return history.ops().stream()
        .filter(op -> op.kind == kind && wanted.test(op))
        .mapToLong(op -> op.most)
        .max()
        .orElse(0);
  }

  private void begin(SplittableRandom random) throws InterruptedException {
    deliver();
    sync(false, random);
    follow(commands);
    repeat(
        1500,
        own -> {
          step++;
          deliver();
          sync(own.nextBoolean(), own);
        });
    repeat(1000, this::recordPublications);
    for (String set : List.copyOf(harvesters.keySet())) {
      repeat(3000, own -> harvest(set, own));
    }
    repeat(90_000, servers::killOne);
    repeat(2000, this::search);
    repeat(8000, this::review);
    repeat(20_000, this::survey);
    repeat(20_000, own -> readMerged(http, 1 + own.nextLong(latest(http, own)), own));
  }

  private void follow(Commands cluster) throws InterruptedException {
    List<String> follow = List.of("follow", folder + "/job.yaml", "--max-churn=100");
    insist(() -> cluster.print(Op.of(Op.Kind.PREPARE, ""), follow, 0));
  }

  private void deliver() {
    for (String source : Feeds.SOURCES) {
      int next = step == 0 ? 0 : feeds.delivered(source, step - 1) + 1;
      for (; next <= feeds.delivered(source, step); next++) {
        Feeds.State state = feeds.state(source, next);
        if (source.equals(Feeds.WEST)) {
          west.show(state.holding());
          continue;
        }
        try {
          Files.write(folder.resolve(state.file()), state.content());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  /** Calls {@code sync} until it succeeds. No other client loads, so the records are then known. */
  private void sync(boolean published, SplittableRandom random) throws InterruptedException {
    int choice = random.nextInt(5);
    if (choice == 0) {
      history.add(runSync(commands, "all.yaml", false, 200 + random.nextInt(2500)));
    }
    FutureTask<Void> rival =
        choice == 1 ? start(_ -> history.add(runSync(commands, "all.yaml", false, 0))) : null;
    insist(
        () -> {
          Op op = runSync(commands, "all.yaml", published, 0);
          return op.ok() ? op : history.add(op);
        });
    if (published) {
      history.add(Op.of(Op.Kind.FEED_READ, "").as(FeedChecker.AWAITED, step, latest(http, random)));
    }
    try {
      if (rival != null) {
        rival.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
    readSources(http, step, step, List.of(Catalog.pick(Feeds.SOURCES, random)), random);
    history.add(read(http, "sources", random).as("sources", step, step));
    record(
        outcome(() -> get(Op.Kind.FEED_READ, anyNode(random), "/v1/datasets/" + dataset))
            .as("batches", step, step));
  }

  private Op runSync(Commands cluster, String file, boolean published, int killedAfter) {
    List<String> sync =
        List.of(
            "sync",
            folder + "/" + file,
            published ? Commands.PATIENT : "--json",
            "--published=" + published);
    return cluster.print(Op.of(Op.Kind.SYNC, "").as("sync", step, step), sync, killedAfter);
  }

  private void readSources(
      Http cluster, long first, long last, List<String> sources, SplittableRandom random)
      throws InterruptedException {
    for (String source : sources) {
      Op op = read(cluster, "records?format=marcxml&source=" + source, random);
      history.add(withLines(op).as("records " + source, first, last));
    }
    if (sources.contains(Feeds.NORTH)) {
      Op op = read(cluster, "records?format=marcxml&held=true", random);
      history.add(withLines(op).as("held " + Feeds.NORTH, first, last));
    }
  }

  private void readMerged(Http cluster, long publication, SplittableRandom random)
      throws InterruptedException {
    Op op = read(cluster, "merged?format=marcxml&publication=" + publication, random);
    history.add(withLines(op).as("merged", publication, publication));
  }

  private void recordPublications(SplittableRandom random) throws InterruptedException {
    for (long latest = latest(http, random); recorded < latest; recorded++) {
      Op op = read(http, "changes?since=" + recorded + "&publication=" + (recorded + 1), random);
      history.add(op.as(FeedChecker.ROUND, recorded + 1, recorded + 1));
    }
  }

  /** Reads one list to its end, and asks either server for each page. */
  private void harvest(String set, SplittableRandom random) throws InterruptedException {
    long first = latest(http, random);
    String query =
        "metadataPrefix=marc21" + (set.isEmpty() ? "" : "&set=" + set) + harvesters.get(set);
    Op list = Op.of(Op.Kind.FEED_READ, "");
    list.request = query;
    list.start = History.now();
    list.records = new ArrayList<>();
    for (int pages = 0; !query.isEmpty(); pages++) {
      String request = "/oai?verb=ListRecords&" + query;
      Servers.Page page = Servers.Page.of(served(own -> servers.get(request, own), random));
      if (pages == 0) {
        harvesters.put(set, "&from=" + page.date());
      }
      list.records.addAll(page.lines());
      query = page.next();
    }
    list.end = History.now();
    history.add(list.as("harvest " + set, first, latest(http, random)));
  }

  private void search(SplittableRandom random) throws InterruptedException {
    long first = latest(http, random);
    String title = Feeds.someTitle(random);
    String request = "/sru?maximumRecords=500&query=dc.title%3D" + title;
    Op op = withLines(served(own -> servers.get(request, own), random));
    history.add(op.as("search " + title, first, latest(http, random)));
  }

  private void review(SplittableRandom random) throws InterruptedException {
    change(Op.Kind.PREPARE, 0, root + "overrides", feeds.decision(++decisions), random);
    for (boolean below : List.of(true, false)) {
      long first = latest(http, random);
      Op op = read(http, "review?limit=1000&below=" + below, random);
      op.batch = decisions;
      history.add(op.as("review " + below, first, latest(http, random)));
    }
  }

  private void survey(SplittableRandom random) throws InterruptedException {
    long first = latest(http, random);
    String path = root + "sources/survey";
    Op op =
        served(
            own -> http.ask(Op.of(Op.Kind.FEED_READ, ""), anyNode(own), path, new byte[0]), random);
    history.add(op.as("survey", first, latest(http, random)));
  }

  private long latest(Http cluster, SplittableRandom random) throws InterruptedException {
    return FollowChecker.publication(read(cluster, "publications?limit=1", random));
  }

  private Op read(Http cluster, String request, SplittableRandom random)
      throws InterruptedException {
    return served(
        own ->
            get(cluster, Op.Kind.FEED_READ, Catalog.pick(cluster.addresses, own), root + request),
        random);
  }

  /** Leaves it to the caller to record a success. */
  private Op served(Function<SplittableRandom, Op> attempt, SplittableRandom random)
      throws InterruptedException {
    Op op = outcome(() -> attempt.apply(random));
    if (!op.ok()) {
      throw new CancellationException(history.add(op).toString());
    }
    return op;
  }

  private static Op withLines(Op op) {
    op.records = Marc.lines(Marc.parse(op.answer));
    op.answer = "";
    return op;
  }
}
