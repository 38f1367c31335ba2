package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.Feeds.Book;
import org.evenmatch.faults.Violation.Rule;
import tools.jackson.databind.JsonNode;

/**
 * Checks what the {@link FeedClients} saw. A read's {@code least} and {@code most} bound what it
 * may show: steps of the feeds for the sources' records, and publications for the rest.
 */
final class FeedChecker {
  /** The changes of one publication. */
  static final String ROUND = "round";

  /** The latest publication, in {@code most}, after {@code sync --published} at a step. */
  static final String AWAITED = "awaited";

  /** The first new publication of a restored cluster, which began with that in {@code most}. */
  static final String RESTORED = "restored";

  /** A publication, with the state of each source, and each entity's line in a harvest. */
  private record Round(
      Map<String, String> table, Map<String, Integer> states, Map<String, String> lines) {}

  private final Feeds feeds;
  private final List<Op> reads;
  private final int steps;
  private final LastingIds ids = new LastingIds();
  private final List<Round> rounds =
      new ArrayList<>(List.of(new Round(Map.of(), Map.of(), Map.of())));

  /** What the harvester of each set has. */
  private final Map<String, Map<String, String>> mirrors = new HashMap<>();

  private final List<Violation> found = new ArrayList<>();

  private FeedChecker(History history) {
    feeds = new Feeds(history.setup.seed());
    reads = history.ops().stream().filter(op -> op.kind == Op.Kind.FEED_READ && op.ok()).toList();
    steps =
        history.ops().stream()
            .filter(op -> op.kind == Op.Kind.SYNC)
            .mapToInt(op -> (int) op.most)
            .max()
            .orElse(0);
  }

  static List<Violation> check(History history) {
    var checker = new FeedChecker(history);
    for (Op read : checker.reads) {
      if (read.about.equals(ROUND) && !checker.addRound(read)) {
        break;
      }
    }
    checker.reads.forEach(checker::checkRead);
    return checker.found;
  }

  private boolean addRound(Op read) {
    Map<String, String> before = rounds.getLast().table;
    Map<String, String> table = new HashMap<>(before);
    List<List<String>> rows = FollowChecker.changes(read);
    rows.forEach(row -> table.put(row.get(0).intern(), row.get(2).intern()));
    table.values().removeIf(String::isEmpty);
    expect(Rule.WRONG_CATALOGUE_READ, read, rows, LastingIds.differences(before, table));
    return explain(read, table, rounds.getLast()).map(rounds::add).orElse(false);
  }

  /** A publication must be the full job of states that are no older than those before it. */
  private Optional<Round> explain(Op read, Map<String, String> table, Round before) {
    Map<String, Integer> states = new HashMap<>();
    for (String source : Feeds.SOURCES) {
      Set<String> live =
          table.keySet().stream().filter(id -> id.startsWith(source)).collect(Collectors.toSet());
      IntStream.rangeClosed(before.states.getOrDefault(source, 0), feeds.delivered(source, steps))
          .filter(number -> feeds.state(source, number).records().keySet().equals(live))
          .findFirst()
          .ifPresent(number -> states.put(source, number));
    }
    if (states.size() < Feeds.SOURCES.size()) {
      report(Rule.WRONG_PUBLICATION, read, "fits only " + states + " after " + before.states);
      return Optional.empty();
    }
    Map<String, Book> records = records(states);
    ids.check(
        before.table,
        FeedRules.entities(records),
        table,
        how -> report(Rule.WRONG_PUBLICATION, read, how));
    Map<String, String> lines = new HashMap<>();
    table.keySet().stream()
        .collect(Collectors.groupingBy(table::get))
        .forEach((id, members) -> lines.put(id, Marc.line(id, members, records).intern()));
    return Optional.of(new Round(table, states, lines));
  }

  private void checkRead(Op read) {
    String[] words = (read.about + " ").split(" ", -1);
    String subject = words[1];
    switch (words[0]) {
      case ROUND -> {}
      case "records" -> checkRecords(read, subject, state -> state.records().keySet());
      case "held" -> checkRecords(read, subject, Feeds.State::held);
      case "sources" -> checkSources(read);
      case "batches" -> checkBatches(read);
      default -> {
        // A publication that was not read, or that fits no state, has been reported.
        if (read.most < rounds.size()) {
          checkPublished(read, words[0], subject);
        }
      }
    }
  }

  private void checkPublished(Op read, String what, String subject) {
    switch (what) {
      case AWAITED -> {
        Map<String, Integer> states = rounds.get((int) read.most).states;
        if (Feeds.SOURCES.stream()
            .anyMatch(source -> states.get(source) < feeds.delivered(source, (int) read.least))) {
          report(Rule.WRONG_PUBLICATION, read, "has only " + states + " after sync --published");
        }
      }
      case RESTORED -> checkRestored(read);
      case "merged" -> checkLines(read, round -> round.lines.values());
      case "search" -> checkLines(read, round -> withTitle(round, subject));
      case "harvest" -> checkHarvest(read, subject);
      case "review" -> checkReview(read, Boolean.parseBoolean(subject));
      case "survey" -> checkSurvey(read);
      default -> throw new IllegalArgumentException(read.about);
    }
  }

  private void checkRecords(Op read, String source, Function<Feeds.State, Set<String>> part) {
    expectAny(
        Rule.WRONG_RECORDS,
        read,
        IntStream.rangeClosed(
                feeds.delivered(source, (int) read.least), feeds.delivered(source, (int) read.most))
            .mapToObj(number -> feeds.state(source, number))
            .map(
                state ->
                    part.apply(state).stream()
                        .map(id -> Marc.line(id, state.records().get(id)))
                        .toList()));
  }

  /** A count of live records may be left out. */
  private void checkSources(Op read) {
    Map<String, JsonNode> given = sources(read);
    for (String source : Feeds.SOURCES) {
      Feeds.State state = feeds.state(source, feeds.delivered(source, (int) read.most));
      JsonNode health = given.getOrDefault(source, History.JSON.missingNode());
      int live = state.records().size();
      if ((health.hasNonNull("live") && health.get("live").asInt() != live)
          || health.path("held").asInt(-1) != state.held().size()
          || health.path("rejected").asInt(-1) != state.rejects()) {
        report(
            Rule.WRONG_STATUS,
            read,
            "shows %s, not %d live, %d held and %d rejected"
                .formatted(health, live, state.held().size(), state.rejects()));
      }
    }
  }

  private void checkBatches(Op read) {
    Set<String> files = new HashSet<>();
    for (JsonNode batch : History.JSON.readTree(read.answer).required("batches")) {
      for (JsonNode file : batch.path("files")) {
        if (!batch.path("source").asString().equals(Feeds.WEST) && !files.add(file.asString())) {
          report(Rule.APPLIED_TWICE, read, "lists " + file + " in two batches");
        }
      }
    }
  }

  private void checkRestored(Op read) {
    if (read.most < read.least) {
      report(Rule.WRONG_RESTORE, read, "began with an older publication than was seen");
    }
    Map<String, String> table = new HashMap<>();
    FollowChecker.rows(read, "id", "entity_id").forEach(row -> table.put(row.get(0), row.get(1)));
    explain(read, table, rounds.get((int) read.most));
  }

  private void checkLines(Op read, Function<Round, Collection<String>> lines) {
    expectAny(Rule.WRONG_CATALOGUE_READ, read, possible(read).stream().map(lines));
  }

  private Collection<String> withTitle(Round round, String title) {
    return records(round.states).entrySet().stream()
        .filter(each -> each.getValue().title().equals(title))
        .map(each -> round.lines.get(round.table.get(each.getKey())))
        .collect(Collectors.toSet());
  }

  /** After each list, the harvester must have every entity as some publication of that time did. */
  private void checkHarvest(Op list, String set) {
    Map<String, String> mirror = mirrors.computeIfAbsent(set, _ -> new HashMap<>());
    for (String line : list.records) {
      mirror.compute(line.split(" ", -1)[0], (id, _) -> id.equals(line) ? null : line);
    }
    Set<String> entities = new TreeSet<>(mirror.keySet());
    possible(list).forEach(round -> entities.addAll(round.lines.keySet()));
    for (String id : entities) {
      List<String> lines = new ArrayList<>();
      for (Round round : possible(list)) {
        String line = round.lines.get(id);
        lines.add(line != null && (set.isEmpty() || line.contains(" " + set + ":")) ? line : null);
      }
      if (!lines.contains(mirror.get(id))) {
        report(Rule.WRONG_HARVEST, list, "left %s, not any of %s".formatted(mirror.get(id), lines));
        mirror.compute(id, (_, _) -> lines.getLast());
      }
    }
  }

  /** A case is two entities, or one with its weakest match. */
  private void checkReview(Op read, boolean below) {
    JsonNode answer = History.JSON.readTree(read.answer);
    named(read, answer)
        .ifPresent(
            round -> {
              Set<List<String>> decided =
                  feeds.decided(read.batch).stream()
                      .map(Feeds::nearMiss)
                      .collect(Collectors.toSet());
              Map<Set<String>, Integer> nearest = new HashMap<>();
              Set<FeedRules.Pair> pairs = new HashSet<>(FeedRules.pairs(records(round.states)));
              for (FeedRules.Pair pair : pairs) {
                Set<String> entities = both(pair.left(), pair.right(), round.table::get);
                if (below == (pair.score() < FeedRules.THRESHOLD)
                    && !(below && entities.size() == 1)
                    && !decided.contains(List.of(pair.left(), pair.right()))) {
                  nearest.merge(entities, pair.score(), below ? Math::max : Math::min);
                }
              }
              List<String> given = new ArrayList<>();
              for (JsonNode each : answer.required("cases")) {
                var pair =
                    new FeedRules.Pair(
                        each.get("id_l").asString(),
                        each.get("id_r").asString(),
                        each.get("score").asInt());
                Set<String> entities = both("entity_l", "entity_r", f -> each.get(f).asString());
                boolean real =
                    pairs.contains(pair)
                        && entities.equals(both(pair.left(), pair.right(), round.table::get));
                given.add(real ? entities + "=" + pair.score() : each.toString());
              }
              expect(
                  Rule.WRONG_CATALOGUE_READ,
                  read,
                  given,
                  nearest.entrySet().stream().map(Object::toString).toList());
            });
  }

  private static Set<String> both(String one, String other, Function<String, String> mapping) {
    return Stream.of(one, other).map(mapping).collect(Collectors.toCollection(TreeSet::new));
  }

  private void checkSurvey(Op read) {
    Optional<Round> named = named(read, History.JSON.readTree(read.answer).path("surveyed"));
    for (String source : named.isEmpty() ? List.<String>of() : Feeds.SOURCES) {
      Round round = named.get();
      Map<String, Book> records = feeds.state(source, round.states.get(source)).records();
      long entities = records.keySet().stream().map(round.table::get).distinct().count();
      long anonymous = records.values().stream().filter(book -> book.author().isEmpty()).count();
      JsonNode survey = sources(read).getOrDefault(source, History.JSON.missingNode());
      List<Long> given =
          Stream.of("records", "duplicates", "missing/author", "missing/title")
              .map(count -> survey.at("/survey/" + count).asLong(0))
              .toList();
      List<Long> due = List.of((long) records.size(), records.size() - entities, anonymous, 0L);
      if (!given.equals(due)) {
        report(Rule.WRONG_STATUS, read, "shows " + survey + ", not " + due);
      }
    }
  }

  /** The publication that an answer names, unless the read may not show it. */
  private Optional<Round> named(Op read, JsonNode answer) {
    int number = answer.path("publication").asInt(0);
    if (number < read.least || number > read.most) {
      report(Rule.WRONG_CATALOGUE_READ, read, "shows publication " + number);
      return Optional.empty();
    }
    return Optional.of(rounds.get(number));
  }

  private List<Round> possible(Op read) {
    return IntStream.rangeClosed((int) read.least, (int) read.most).mapToObj(rounds::get).toList();
  }

  private static Map<String, JsonNode> sources(Op read) {
    return History.JSON
        .readTree(read.answer)
        .required("sources")
        .valueStream()
        .collect(Collectors.toMap(each -> each.path("name").asString(), each -> each));
  }

  private Map<String, Book> records(Map<String, Integer> states) {
    Map<String, Book> all = new TreeMap<>();
    states.forEach((source, number) -> all.putAll(feeds.state(source, number).records()));
    return all;
  }

  private void expectAny(Rule rule, Op read, Stream<? extends Collection<String>> options) {
    List<? extends Collection<String>> all = options.toList();
    if (all.isEmpty()) {
      report(Rule.STATE_WENT_BACK, read, "saw the latest publication fall");
    } else if (all.stream().noneMatch(due -> same(read.records, due))) {
      expect(rule, read, read.records, all.getLast());
    }
  }

  private <T> void expect(Rule rule, Op read, List<T> given, Collection<T> due) {
    if (!same(given, due)) {
      report(
          rule,
          read,
          "has %d rows for %d, with %.300s in place of %.300s"
              .formatted(given.size(), due.size(), without(given, due), without(due, given)));
    }
  }

  private static <T> boolean same(List<T> given, Collection<T> due) {
    return given.size() == due.size() && Set.copyOf(given).equals(Set.copyOf(due));
  }

  private static <T> List<T> without(Collection<T> all, Collection<T> others) {
    return all.stream().filter(Predicate.not(Set.copyOf(others)::contains)).toList();
  }

  private void report(Rule rule, Op read, String how) {
    found.add(
        new Violation(
            rule,
            "%s (%d to %d) %s %.900s".formatted(read.about, read.least, read.most, read, how)));
  }
}
