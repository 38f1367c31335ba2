package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;
import tools.jackson.databind.JsonNode;

/**
 * Checks what the {@link PublicationClients} saw. The last reads give each publication's table,
 * which must follow from the table before. Every read must then show one of those tables: one that
 * agrees with the clock and with earlier reads.
 */
final class PublicationChecker {
  private final List<Op> ops;
  private final PublishedNights nights;
  private final List<Op> publications;
  private final List<String> numbers;

  /** The entity id of each record, for each publication. */
  private final List<Map<String, String>> tables = new ArrayList<>();

  private final LastingIds ids = new LastingIds();
  private final List<Violation> found = new ArrayList<>();

  private PublicationChecker(History history) {
    ops = history.ops();
    nights = new PublishedNights(history.setup.seed());
    publications =
        confirmed(Op.Kind.PUBLISH, Op.Kind.REVERT).stream()
            .sorted(Comparator.comparingLong(op -> Long.parseLong(op.answered("publication"))))
            .toList();
    numbers = publications.stream().map(op -> op.answered("publication")).toList();
  }

  static List<Violation> check(History history) {
    var checker = new PublicationChecker(history);
    // Clients that could not make their last reads have reported that.
    checker.confirmed(Op.Kind.PUBLICATIONS).forEach(checker::checkAll);
    return checker.found;
  }

  private void checkAll(Op list) {
    List<String> listed = History.JSON.readTree(list.answer).findValuesAsString("publication");
    if (!listed.equals(numbers)) {
      report(Rule.WRONG_PUBLICATION, numbers + " were confirmed, but " + listed + " are listed");
      return;
    }
    ops.stream().filter(Op::revertsTooLate).forEach(this::checkCameLate);
    ops.stream().filter(Op::revertsARevert).forEach(this::checkMetARevert);
    long latestStart = 0;
    for (int at = 0; at < publications.size(); at++) {
      Op op = publications.get(at);
      tables.add(table(numbers.get(at)));
      latestStart = Math.max(latestStart, op.start);
      if (op.end < latestStart) {
        report(Rule.WRONG_PUBLICATION, "a later change has a lower number than " + op);
      }
      if (op.kind == Op.Kind.PUBLISH) {
        checkPairing(op, at == 0 ? Map.of() : tables.get(at - 1), tables.get(at));
      } else if (at < 2 || !tables.get(at).equals(tables.get(at - 2))) {
        report(Rule.WRONG_PUBLICATION, op + " did not bring back the earlier ids");
      } else if (op.about.isEmpty() && publications.get(at - 1).kind == Op.Kind.REVERT) {
        report(Rule.WRONG_PUBLICATION, op + " took back a revert without naming it");
      } else if (!op.about.isEmpty() && !op.about.equals(numbers.get(at - 1))) {
        report(Rule.WRONG_PUBLICATION, op + " took back another publication than " + op.about);
      }
    }
    checkReads(
        ops.stream().filter(op -> op.missesEntity() || (op.ok() && op.readsPublication())).toList(),
        publications,
        (read, at) -> shows(read, tables.get(at)));
    checkReads(
        confirmed(Op.Kind.OVERRIDES),
        confirmed(Op.Kind.OVERRIDE),
        (read, at) -> hasRows(read, 3, nights.night(at).decisions()));
  }

  private void checkCameLate(Op revert) {
    int next = numbers.indexOf(revert.about) + 1;
    if (next == 0 || next == numbers.size() || publications.get(next).start > revert.end) {
      report(Rule.WRONG_PUBLICATION, revert + " was refused, though it named the latest");
    }
  }

  /** Some revert must have been the latest publication while this one was under way. */
  private void checkMetARevert(Op refused) {
    for (Op change : publications.reversed()) {
      if (change.kind == Op.Kind.REVERT && change.start <= refused.end) {
        return;
      }
      if (change.end < refused.start) {
        break;
      }
    }
    report(Rule.WRONG_PUBLICATION, refused + " was refused, though the latest was no revert");
  }

  /** The last table that was read, with the changes since a publication taken back. */
  private Map<String, String> table(String number) {
    Map<String, String> table = new TreeMap<>();
    rows(confirmed(Op.Kind.PUBLISHED).getLast()).forEach(row -> table.put(row.get(0), row.get(1)));
    Op changes =
        confirmed(Op.Kind.CHANGES).stream()
            .filter(op -> op.about.equals(number))
            .toList()
            .getLast();
    rows(changes).forEach(row -> table.put(row.get(0), row.get(1)));
    table.values().removeIf(String::isEmpty);
    return table;
  }

  private void checkPairing(Op op, Map<String, String> before, Map<String, String> after) {
    ids.check(
        before,
        nights.night(op.batch).entities(),
        after,
        how -> report(Rule.WRONG_PUBLICATION, op + " " + how));
  }

  /** Gives each read the earliest change that it may show and does show. */
  private void checkReads(List<Op> reads, List<Op> changes, BiPredicate<Op, Integer> shows) {
    long[] firstSeen = changes.stream().mapToLong(change -> change.end).toArray();
    for (Op read : reads.stream().sorted(Comparator.comparingLong(op -> op.start)).toList()) {
      int least =
          IntStream.range(0, firstSeen.length)
              .filter(at -> firstSeen[at] < read.start)
              .max()
              .orElse(0);
      IntStream.range(least, firstSeen.length)
          .takeWhile(at -> changes.get(at).start <= read.end)
          .filter(at -> shows.test(read, at))
          .findFirst()
          .ifPresentOrElse(
              at -> firstSeen[at] = Math.min(firstSeen[at], read.end),
              () ->
                  report(
                      Rule.WRONG_CATALOGUE_READ,
                      "%s gave %.200s after %s".formatted(read, read.answer, changes.get(least))));
    }
  }

  private boolean shows(Op read, Map<String, String> table) {
    return switch (read.kind) {
      case PUBLISHED ->
          hasRows(
              read,
              2,
              table.keySet().stream()
                  .map(id -> List.of(id, table.get(id)))
                  .collect(Collectors.toSet()));
      case CHANGES ->
          hasRows(read, 3, LastingIds.differences(tables.get(numbers.indexOf(read.about)), table));
      default -> showsEntity(read, table);
    };
  }

  /** A retired id may give any whole entity, or none. */
  private static boolean showsEntity(Op read, Map<String, String> table) {
    boolean byRecord = !read.records.isEmpty();
    String id = byRecord ? table.getOrDefault(read.about, "") : read.about;
    if (!read.ok()) {
      return !table.containsValue(id);
    }
    String given = read.answered("entity_id");
    List<String> members =
        table.keySet().stream().filter(member -> table.get(member).equals(given)).toList();
    return (given.equals(id) || (!byRecord && !table.containsValue(id)))
        && !members.isEmpty()
        && members.equals(
            History.JSON
                .readTree(read.answer)
                .path("members")
                .valueStream()
                .map(JsonNode::asString)
                .toList());
  }

  private static boolean hasRows(Op read, int columns, Set<List<String>> expected) {
    List<List<String>> rows = rows(read).map(row -> row.stream().limit(columns).toList()).toList();
    return rows.size() == expected.size() && new HashSet<>(rows).equals(expected);
  }

  private static Stream<List<String>> rows(Op read) {
    return read.answer.lines().skip(1).map(line -> List.of(line.split(",", -1)));
  }

  private List<Op> confirmed(Op.Kind... kinds) {
    Set<Op.Kind> wanted = Set.of(kinds);
    return ops.stream().filter(op -> op.ok() && wanted.contains(op.kind)).toList();
  }

  private void report(Rule rule, String evidence) {
    found.add(new Violation(rule, evidence));
  }
}
