package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.faults.Violation.Rule;
import tools.jackson.databind.JsonNode;

/**
 * The data of the {@link ShortOrderClients}, and the check of their steps. Each three records are
 * an entity. One cut of the records stays under the limit on churn, and two pass it.
 */
final class ShortOrders {
  enum Step {
    FOLLOW_WITH_IDS,
    OLD_IDS,
    FORWARDED_ID,
    UNKNOWN_ID,
    UNKNOWN_SOURCE,
    /** The published records, without as many cuts as {@code batch} says. */
    PUBLISHED,
    /** The same for the live records. */
    LIVE,
    /** A command that must succeed. */
    COMMAND,
    HALTING_DELETION,
    HALTED,
    REFUSED_DELETION,
    /** Reads after a drop that raced with the first publication. */
    ENDED,
    PUBLICATIONS
  }

  static final int RECORDS = 3000;
  static final int CUT = 600;

  /** The old ids repeat their pattern after four entities. */
  private static final int PATTERN = 12;

  private final Map<String, Map<String, String>> firstTables = new HashMap<>();
  private final Map<String, String> listings = new HashMap<>();

  private ShortOrders() {}

  static String jobFile(String dataset) {
    return FollowedChanges.jobFile(dataset, 0);
  }

  static String records(int from, int to) {
    return lines("id,a,b\n", from, to, n -> "r%d,a%d,b%d\n".formatted(n, n / 3, n));
  }

  /** The ids of a cut, counted from zero. */
  static String cut(int number) {
    return lines("", number * CUT, (number + 1) * CUT, n -> "r" + n + "\n");
  }

  /** Each pattern has two ids that are kept, one forwarded, one split and one unknown. */
  static String oldIds() {
    return lines(
        "id,entity_id\n",
        0,
        RECORDS,
        n ->
            switch (n % PATTERN) {
              case 5 -> "s:r%d,forwarded%d\n".formatted(n, n / PATTERN);
              case 9 -> "s:r%d,old%d\n".formatted(n, n / 3 - 1);
              case 10 -> "s:absent%d,unknown%d\n".formatted(n, n / PATTERN);
              case 11 -> "";
              default -> "s:r%d,old%d\n".formatted(n, n / 3);
            });
  }

  private static String lines(String header, int from, int to, IntFunction<String> line) {
    return IntStream.range(from, to).mapToObj(line).collect(Collectors.joining("", header, ""));
  }

  static List<Violation> check(History history) {
    var checker = new ShortOrders();
    List<Violation> found = new ArrayList<>();
    for (Op op : history.ops()) {
      if (op.kind == Op.Kind.ORDER_STEP && !checker.isRight(Step.valueOf(op.about), op)) {
        found.add(
            new Violation(
                Rule.WRONG_ORDER,
                "%s on %s: %s %.300s".formatted(op.about, op.dataset, op, op.answer)));
      }
    }
    return found;
  }

  /** A command that was given up and called again may meet what its first call did. */
  private boolean isRight(Step step, Op op) {
    return switch (step) {
      case FOLLOW_WITH_IDS ->
          op.retaken
              ? op.ok() || refuses(op, 2, "old ids")
              : op.ok() && op.answer.strip().equals("1");
      case OLD_IDS -> op.ok() && hasTheCounts(History.JSON.readTree(op.answer));
      case FORWARDED_ID -> op.ok() && op.answered("entity_id").equals("old1");
      case UNKNOWN_ID -> op.namesNoEntity();
      case UNKNOWN_SOURCE -> refuses(op, 2, "nobody");
      case PUBLISHED -> op.ok() && hasTheIds(op);
      case LIVE ->
          op.ok()
              && FollowChecker.rows(op, "id").stream()
                  .map(List::getFirst)
                  .sorted()
                  .toList()
                  .equals(ids(op.batch));
      case COMMAND -> op.ok();
      case HALTING_DELETION -> refuses(op, 1, "halted") || (op.retaken && refuses(op, 2, "halted"));
      case HALTED ->
          op.ok() && History.JSON.readTree(op.answer).at("/order/halted").asBoolean(false);
      case REFUSED_DELETION -> refuses(op, 2, "halted");
      case ENDED -> refuses(op, 2, "is not followed");
      case PUBLICATIONS ->
          op.ok() && op.answer.equals(listings.computeIfAbsent(op.dataset, _ -> op.answer));
    };
  }

  private static boolean refuses(Op op, int exit, String words) {
    return op.exit == exit && op.message.contains(words);
  }

  private static boolean hasTheCounts(JsonNode counts) {
    return Map.of("kept", 2, "forwarded", 1, "split", 1, "unknown", 1, "rows", 11)
        .entrySet()
        .stream()
        .allMatch(
            each -> counts.path(each.getKey()).asInt(0) == each.getValue() * RECORDS / PATTERN);
  }

  /** Every fourth entity gets a new id, which its data set's first table tells. */
  private boolean hasTheIds(Op op) {
    List<List<String>> rows = FollowChecker.rows(op, "id", "entity_id");
    Map<String, String> table = new TreeMap<>();
    rows.forEach(row -> table.put(row.get(0), row.get(1)));
    Map<String, String> first = firstTables.computeIfAbsent(op.dataset, _ -> table);
    Map<String, String> expected = new TreeMap<>();
    for (int n = op.batch * CUT; n < RECORDS; n++) {
      String issued = first.getOrDefault("s:r" + n / 3 * 3, "");
      boolean isNew = n % PATTERN >= 9 && issued.matches("e\\d+-\\d+");
      expected.put("s:r" + n, isNew ? issued : n % PATTERN >= 9 ? "a new id" : "old" + n / 3);
    }
    return table.equals(expected)
        && rows.size() == table.size()
        && table.values().stream().distinct().count() == table.size() / 3;
  }

  private static List<String> ids(int cuts) {
    return IntStream.range(cuts * CUT, RECORDS).mapToObj(n -> "s:r" + n).sorted().toList();
  }
}
