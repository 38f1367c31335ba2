package org.evenmatch.faults;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.FollowedChanges.Keys;
import org.evenmatch.faults.Violation.Rule;
import tools.jackson.databind.JsonNode;

/**
 * Checks what the {@link FollowClients} saw. Each publication must be the full job of a state that
 * is no older than the one before, and that has every change for which someone waited. Every read
 * must show one publication: one that agrees with the clock and with earlier reads.
 */
final class FollowChecker {
  /**
   * A publication.
   *
   * @param earliest when the last request began without which it could not exist
   */
  private record Round(
      Map<String, String> table, Map<String, Integer> changes, int follow, long earliest) {}

  private final List<Op> ops;
  private final FollowedChanges model;
  private final Map<String, List<Op>> series;
  private final LastingIds ids = new LastingIds();

  /** By their numbers, with an empty one for zero. */
  private final List<Round> rounds = new ArrayList<>(List.of(new Round(Map.of(), Map.of(), 0, 0)));

  private final List<Violation> found = new ArrayList<>();

  private FollowChecker(History history) {
    ops = history.ops().stream().filter(op -> op.ok() && !LargeOrderClients.sent(op)).toList();
    model = new FollowedChanges(history.setup.seed());
    series = of(Op.Kind.FOLLOWED_CHANGE).collect(Collectors.groupingBy(op -> op.about));
  }

  static List<Violation> check(History history) {
    var checker = new FollowChecker(history);
    // Clients that could not make their last reads have reported that.
    checker.of(Op.Kind.ROUNDS).forEach(checker::checkAll);
    return checker.found;
  }

  private void checkAll(Op list) {
    Round last = rounds.getFirst();
    for (Op read : of(Op.Kind.ROUND).toList()) {
      Map<String, String> table = new HashMap<>(rounds.getLast().table);
      rows(read, "id", "new_entity_id")
          .forEach(row -> table.put(row.get(0).intern(), row.get(1).intern()));
      table.values().removeIf(String::isEmpty);
      if (!same(changes(read), LastingIds.differences(rounds.getLast().table, table))) {
        report(Rule.WRONG_CATALOGUE_READ, read + " has other old ids than the publication before");
      }
      Optional<Op> revert = naming(Op.Kind.REVERT_TO, rounds.size());
      if (revert.isPresent()) {
        Round to = rounds.get(Integer.parseInt(revert.get().about));
        rounds.add(new Round(table, to.changes, to.follow, revert.get().start));
        if (!table.equals(to.table)) {
          report(Rule.WRONG_PUBLICATION, revert.get() + " did not bring back the earlier ids");
        }
      } else {
        last = explain(table, last);
        if (last == null) {
          return;
        }
        rounds.add(last);
      }
    }
    checkList(list);
    checkReads();
  }

  /** Finds the oldest state that a job of the next publication may have had, or returns null. */
  private Round explain(Map<String, String> table, Round last) {
    int number = rounds.size();
    Optional<Op> placed = naming(Op.Kind.FOLLOW, number);
    int follow = placed.map(op -> op.batch).orElse(last.follow);
    long due =
        of(Op.Kind.AWAIT_ROUND)
            .filter(op -> publication(op) <= number)
            .mapToLong(op -> op.start)
            .max()
            .orElse(0);
    Map<String, Integer> changes = new HashMap<>();
    for (String source : FollowedChanges.SOURCES) {
      Set<String> live =
          table.keySet().stream().filter(id -> id.startsWith(source)).collect(Collectors.toSet());
      if (!find(source, last, due, changes, n -> live.equals(records(source, n).keySet()))) {
        return null;
      }
    }
    Map<String, Keys> records = records(changes);
    Set<List<String>> published = Set.copyOf(entities(table).values());
    IntPredicate fits = n -> published.equals(Set.copyOf(model.entities(records, n, follow)));
    if (!find(FollowedChanges.DECIDER, last, due, changes, fits)) {
      return null;
    }
    ids.check(
        rounds.getLast().table,
        published,
        table,
        how -> report(Rule.WRONG_PUBLICATION, "publication " + number + " " + how));
    long earliest =
        changes.entrySet().stream()
            .flatMap(each -> sent(each.getKey()).filter(op -> op.batch == each.getValue()))
            .mapToLong(op -> op.start)
            .reduce(placed.map(op -> op.start).orElse(last.earliest), Math::max);
    return new Round(table, changes, follow, earliest);
  }

  /** Notes the first fitting change of a series that lacks none confirmed before {@code due}. */
  private boolean find(
      String name, Round last, long due, Map<String, Integer> changes, IntPredicate fits) {
    int least =
        sent(name)
            .filter(op -> op.end <= due)
            .mapToInt(op -> op.batch)
            .reduce(last.changes.getOrDefault(name, 0), Math::max);
    int most = sent(name).mapToInt(op -> op.batch).max().orElse(0);
    OptionalInt first = IntStream.rangeClosed(least, most).filter(fits).findFirst();
    first.ifPresentOrElse(
        number -> changes.put(name, number),
        () ->
            report(
                Rule.WRONG_PUBLICATION,
                "publication %d fits no change of %s from %d on, with %s"
                    .formatted(rounds.size(), name, least, changes)));
    return first.isPresent();
  }

  private void checkList(Op list) {
    JsonNode answer = History.JSON.readTree(list.answer);
    List<String> numbers = IntStream.range(1, rounds.size()).mapToObj(Integer::toString).toList();
    List<String> listed = answer.findValuesAsString("publication");
    // A round may still follow for a change that changed nothing.
    if (!listed.stream().limit(numbers.size()).toList().equals(numbers)) {
      report(Rule.WRONG_PUBLICATION, numbers.size() + " were read, but " + listed + " are listed");
      return;
    }
    List<Instant> times = answer.findValuesAsString("time").stream().map(Instant::parse).toList();
    if (!times.equals(times.stream().sorted().toList())) {
      report(Rule.WRONG_PUBLICATION, "the times fall: " + times);
    }
    for (int number = 1; number < rounds.size(); number++) {
      JsonNode info = answer.path("publications").path(number - 1);
      List<Long> given =
          Stream.of("records", "entities", "added", "removed", "moved")
              .map(count -> info.path(count).asLong())
              .toList();
      if (!given.equals(counts(rounds.get(number - 1).table, rounds.get(number).table))) {
        report(Rule.WRONG_PUBLICATION, "wrong counts in " + info);
      }
    }
  }

  private static List<Long> counts(Map<String, String> old, Map<String, String> now) {
    Set<List<String>> rows = LastingIds.differences(old, now);
    long added = rows.stream().filter(row -> row.get(1).isEmpty()).count();
    long removed = rows.stream().filter(row -> row.get(2).isEmpty()).count();
    long entities = now.values().stream().distinct().count();
    return List.of((long) now.size(), entities, added, removed, rows.size() - added - removed);
  }

  /** Gives each read the earliest publication that it may show and does show. */
  private void checkReads() {
    long[] firstSeen = new long[rounds.size()];
    Arrays.fill(firstSeen, Long.MAX_VALUE);
    Stream.of(Op.Kind.AWAIT_ROUND, Op.Kind.FOLLOW, Op.Kind.REVERT_TO)
        .flatMap(this::of)
        .forEach(op -> firstSeen[publication(op)] = Math.min(firstSeen[publication(op)], op.end));
    for (Op read :
        of(Op.Kind.FOLLOWED_READ).sorted(Comparator.comparingLong(op -> op.start)).toList()) {
      Optional<Integer> named = parameter(read, "publication").map(Integer::valueOf);
      int least =
          named.orElseGet(
              () ->
                  IntStream.range(0, firstSeen.length)
                      .filter(at -> firstSeen[at] < read.start)
                      .max()
                      .orElse(1));
      IntStream.range(least, named.isPresent() ? least + 1 : rounds.size())
          .takeWhile(at -> rounds.get(at).earliest <= read.end)
          .filter(at -> shows(read, rounds.get(at)))
          .findFirst()
          .ifPresentOrElse(
              at -> firstSeen[at] = Math.min(firstSeen[at], read.end),
              () ->
                  report(
                      Rule.WRONG_CATALOGUE_READ,
                      "%s %s gave %.300s at or after publication %d"
                          .formatted(read, read.records, read.answer, least)));
    }
  }

  private boolean shows(Op read, Round round) {
    Map<String, String> table = round.table;
    Round since = rounds.get(parameter(read, "since").map(Integer::valueOf).orElse(0));
    Stream<Map.Entry<String, Keys>> records = records(round.changes).entrySet().stream();
    return switch (read.about.substring(0, read.about.indexOf('?'))) {
      case "published" ->
          same(
              rows(read, "id", "entity_id"),
              table.keySet().stream().map(id -> List.of(id, table.get(id))).toList());
      case "changes" -> same(changes(read), LastingIds.differences(since.table, table));
      case "merged" -> same(rows(read, "entity_id", "members"), merged(since, round));
      case "find" ->
          same(
              rows(read, "id", "entity_id", "b"),
              records
                  .filter(each -> parameter(read, "a").orElseThrow().equals(each.getValue().a()))
                  .map(
                      each -> List.of(each.getKey(), table.get(each.getKey()), each.getValue().b()))
                  .toList());
      case "match" ->
          same(
              rows(read, "match_id", "entity_id", "score"),
              records
                  .flatMap(
                      each ->
                          match(
                              read,
                              each.getKey(),
                              each.getValue(),
                              table,
                              FollowedChanges.blocksOnB(round.follow)))
                  .toList());
      default -> showsEntity(read, table);
    };
  }

  static Stream<List<String>> match(
      Op read, String id, Keys keys, Map<String, String> table, boolean blocksOnB) {
    boolean inA = keys.a().equals(read.records.get(0));
    boolean inB = keys.b().equals(read.records.get(1));
    return inA || (inB && blocksOnB)
        ? Stream.of(List.of(id, table.get(id), ((inA ? 9 : 0) + (inB ? 4 : 0)) + ".0"))
        : Stream.empty();
  }

  /** The entities whose members or their content differ, and the retired ids without members. */
  private List<List<String>> merged(Round since, Round round) {
    Map<String, List<String>> old = entities(since.table);
    Map<String, List<String>> now = entities(round.table);
    Map<String, Keys> oldRecords = records(since.changes);
    Map<String, Keys> records = records(round.changes);
    List<List<String>> rows = new ArrayList<>();
    now.forEach(
        (id, members) -> {
          if (!members.equals(old.get(id))
              || members.stream().anyMatch(one -> !records.get(one).equals(oldRecords.get(one)))) {
            rows.add(List.of(id, History.JSON.writeValueAsString(members)));
          }
        });
    old.keySet().stream()
        .filter(id -> !now.containsKey(id))
        .forEach(id -> rows.add(List.of(id, "[]")));
    return rows;
  }

  private static boolean showsEntity(Op read, Map<String, String> table) {
    String id = table.get(parameter(read, "record").orElseThrow());
    if (id == null || read.answer.isEmpty()) {
      return id == null && read.answer.isEmpty();
    }
    return id.equals(read.answered("entity_id"))
        && History.JSON
            .valueToTree(entities(table).get(id))
            .equals(History.JSON.readTree(read.answer).path("members"));
  }

  private static Map<String, List<String>> entities(Map<String, String> table) {
    return table.keySet().stream().sorted().collect(Collectors.groupingBy(table::get));
  }

  private Map<String, Keys> records(Map<String, Integer> changes) {
    Map<String, Keys> all = new HashMap<>();
    FollowedChanges.SOURCES.stream()
        .filter(changes::containsKey)
        .forEach(source -> all.putAll(records(source, changes.get(source))));
    return all;
  }

  private Map<String, Keys> records(String source, int change) {
    return model.change(source, change).records();
  }

  static List<List<String>> changes(Op read) {
    return rows(read, "id", "old_entity_id", "new_entity_id");
  }

  static List<List<String>> rows(Op read, String... columns) {
    return CsvReader.builder().ofNamedCsvRecord(read.answer).stream()
        .map((NamedCsvRecord row) -> Stream.of(columns).map(row::getField).toList())
        .toList();
  }

  private static boolean same(List<List<String>> rows, Collection<List<String>> expected) {
    return rows.size() == expected.size() && Set.copyOf(rows).equals(Set.copyOf(expected));
  }

  static Optional<String> parameter(Op read, String name) {
    return Pattern.compile("[?&=]" + name + "=([^&]*)")
        .matcher(read.about)
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }

  static int publication(Op op) {
    return History.JSON.readTree(op.answer).findValue("publication").asInt();
  }

  private Optional<Op> naming(Op.Kind kind, int publication) {
    return of(kind).filter(op -> publication(op) == publication).findAny();
  }

  private Stream<Op> sent(String name) {
    return series.getOrDefault(name, List.of()).stream();
  }

  private Stream<Op> of(Op.Kind kind) {
    return ops.stream().filter(op -> op.kind == kind);
  }

  private void report(Rule rule, String evidence) {
    found.add(new Violation(rule, evidence));
  }
}
