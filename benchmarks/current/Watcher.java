import module java.base;

import tools.jackson.databind.JsonNode;

/**
 * A reader that asks the nodes in turn for the latest publication, and finds the loads in it by the
 * stamps of their records. A publication has all batches up to some number, so a few loads tell.
 */
final class Watcher {
  static final int IDS_IN_A_REQUEST = 100;

  private static final int PAUSE_MILLIS = 5;

  private enum Sign {
    IN,
    NOT_IN,
    UNCLEAR
  }

  private final Api api;
  private final Form form;
  private final String dataset;
  private final Set<String> deleted = ConcurrentHashMap.newKeySet();
  private final Set<Load> waiting = ConcurrentHashMap.newKeySet();

  /** Each publication that a poll gave, by the start of the last such poll. */
  private final NavigableMap<Long, Long> polls = new ConcurrentSkipListMap<>();

  private final CompletableFuture<Void> ended;
  private volatile long latest;
  private volatile boolean eager;
  private volatile boolean stopped;
  private long latestSince;

  Watcher(Api api, Form form, String dataset) {
    this.api = api;
    this.form = form;
    this.dataset = dataset;
    poll();
    ended = Time.background(this::watch);
  }

  /** No read that begins now may give an earlier publication. */
  long latest() {
    return latest;
  }

  /** No read that had ended at this moment can have given a later publication. */
  long latestAt(long moment) {
    return polls.ceilingEntry(moment).getValue();
  }

  /** Hears of a load that is about to be sent. */
  void expect(Load load) {
    load.notIn = latest;
    load.changes.stream()
        .map(Load.Change::after)
        .filter(Version::deleted)
        .forEach(gone -> deleted.add(gone.id()));
  }

  void await(Load saved) {
    waiting.add(saved);
  }

  /** Unless it is eager, it asks nothing while no load waits, so that the nodes can be quiet. */
  void setEager(boolean eager) {
    this.eager = eager;
  }

  void stop() {
    stopped = true;
    ended.join();
    poll();
  }

  /** The stamp of each of these records that is published. */
  Map<String, Long> stamps(List<String> ids) {
    String query =
        ids.stream().distinct().collect(Collectors.joining("&record=", "?marc=true&record=", ""));
    Map<String, Long> stamps = new HashMap<>();
    for (JsonNode record :
        api.get("datasets/" + dataset + "/published/records" + query).get("records")) {
      stamps.put(record.get("id").asString(), form.stamp(record));
    }
    return stamps;
  }

  private void watch() {
    Set<Load> asked = new HashSet<>();
    for (long askedIn = 0; !stopped; Time.sleep(PAUSE_MILLIS)) {
      if (eager || !waiting.isEmpty()) {
        poll();
        if (askedIn != latest) {
          askedIn = latest;
          asked.clear();
        }
        List<Load> loads =
            waiting.stream().sorted(Comparator.comparingLong(load -> load.batch)).toList();
        if (loads.stream().anyMatch(load -> load.notIn < latest && !asked.contains(load))) {
          asked.addAll(loads);
          if (search(loads) > 0) {
            // A deletion is clear once it is known that its record had come.
            asked.clear();
          }
        }
      }
    }
  }

  private void poll() {
    long start = Time.now();
    long number = api.get("datasets/" + dataset + "/published/summary").get("publication").asLong();
    Audit.require(number >= latest, "publication " + number + " came after " + latest);
    if (number == latest) {
      polls.pollLastEntry();
    } else {
      latestSince = Time.now();
      latest = number;
    }
    polls.put(start, number);
  }

  /** Finds how many of these loads, in the order of their batches, are published. */
  private int search(List<Load> loads) {
    long publication = latest;
    long since = latestSince;
    int in = 0;
    int notIn = loads.size();
    while (notIn > 0 && loads.get(notIn - 1).notIn >= publication) {
      notIn--;
    }
    for (int stride = Integer.MAX_VALUE; stride > 1 && in < notIn; ) {
      stride = Math.min(stride - 1, Math.ceilDiv(notIn - in, IDS_IN_A_REQUEST));
      List<Integer> places = new ArrayList<>();
      for (int place = notIn - 1;
          place >= in && places.size() < IDS_IN_A_REQUEST;
          place -= stride) {
        places.addFirst(place);
      }
      Map<String, Long> stamps =
          stamps(places.stream().map(place -> witness(loads.get(place)).after().id()).toList());
      for (int place : places) {
        switch (sign(witness(loads.get(place)), stamps, publication)) {
          case IN -> in = place + 1;
          case NOT_IN -> notIn = Math.min(notIn, place);
          case UNCLEAR -> {}
        }
      }
    }
    loads
        .subList(notIn, loads.size())
        .forEach(load -> load.notIn = Math.max(load.notIn, publication));
    long answered = Time.now();
    poll();
    for (Load load : loads.subList(0, in)) {
      load.in = latest;
      // The search itself is no part of the wait, if it is known which publication it read.
      load.visibleAt = Math.max(load.savedAt, latest == publication ? since : answered);
      waiting.remove(load);
      load.visible.complete(null);
    }
    return in;
  }

  private static Load.Change witness(Load load) {
    return load.changes.stream()
        .filter(change -> change.creator() == null)
        .findFirst()
        .orElse(load.changes.getFirst());
  }

  /** A record that is absent has been deleted, or has not come yet. */
  private Sign sign(Load.Change change, Map<String, Long> stamps, long publication) {
    Long stamp = stamps.get(change.after().id());
    if (stamp != null) {
      return stamp >= change.after().stamp() ? Sign.IN : Sign.NOT_IN;
    }
    if (change.creator() == null || change.creator().in <= publication) {
      return Sign.IN;
    }
    return deleted.contains(change.after().id()) ? Sign.UNCLEAR : Sign.NOT_IN;
  }
}
