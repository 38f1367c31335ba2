package org.evenmatch.histories;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.histories.Step.Kind;
import tools.jackson.databind.json.JsonMapper;

/**
 * Draws a history from a seed. It follows the live records only to aim its changes: no check relies
 * on that, so a refused step does no harm.
 */
final class RandomHistory {
  private static final int RECORDS = 500;
  private static final int FEW = 3;
  private static final List<String> SOURCES = List.of("a", "a", "a", "b", "b", "c", "d");

  /** The last two sort differently in UTF-8 and in UTF-16. */
  private static final List<String> ID_STARTS =
      List.of("r", "r", "r", "R", "\uFF52", "\uD835\uDC2B");

  final Shape shape;
  final List<Step> steps = new ArrayList<>();

  private final boolean renames;
  private final Random random;
  private final RandomRecords records;
  private final Map<String, Map<String, List<String>>> live = new TreeMap<>();
  private final Map<String, Map<String, List<String>>> gone = new TreeMap<>();
  private final Map<String, Map<String, Map<String, List<String>>>> beforeLatest = new HashMap<>();
  private final List<List<String>> decided = new ArrayList<>();
  private final List<String> touched = new ArrayList<>();
  private final Set<String> changed = new HashSet<>();
  private final List<Runnable> deck = new ArrayList<>();
  private String latestSource = "a";
  private String inGiant = "";
  private int ids;
  private double bonus = 1;
  private boolean apartBelow;
  private boolean onePerSource;

  /** With {@code renames}, many of its loads give records new ids. */
  RandomHistory(int seed, boolean renames) {
    this.renames = renames;
    random = new Random(new SplittableRandom(seed).nextLong());
    shape = Shape.of(seed, random);
    records = new RandomRecords(shape, random);
    apartBelow = seed < Shape.FIXED || random.nextInt(4) > 0;
    onePerSource = seed < Shape.FIXED ? shape.link() : random.nextInt(4) == 0;
    firstNight();
    if (seed % 2 == 1) {
      hideFromFirstJob();
    }
    round();
    int compacted = seed < Shape.FIXED && seed != 1 ? -1 : random.nextInt(shape.rounds());
    for (int round = 0; round < shape.rounds(); round++) {
      for (int left = shape.calm() ? 1 + random.nextInt(2) : 2 + random.nextInt(4);
          left > 0;
          left--) {
        nextEvent().run();
      }
      if (round == compacted) {
        compact();
      }
      round();
    }
  }

  /** Events are dealt from a shuffled deck, so that even a short history has every kind. */
  private Runnable nextEvent() {
    if (deck.isEmpty()) {
      List<Runnable> events = new ArrayList<>();
      Collections.addAll(events, this::add, this::add, this::edit, this::edit, this::edit);
      Collections.addAll(
          events, this::delete, this::delete, this::bringBack, this::undo, this::undo);
      Collections.addAll(events, this::touchGiant, this::touchGiant, this::touchGiant);
      Collections.addAll(events, this::dump, this::doubtfulDump, this::reload);
      Collections.addAll(events, () -> decide("together"), () -> decide("apart"), this::split);
      Collections.addAll(events, () -> decide("move"), this::rest, this::forget);
      if (!shape.calm()) {
        Collections.addAll(events, this::growBlock, this::reweigh, this::changeRules, this::revert);
      }
      if (renames) {
        events.addAll(Collections.nCopies(7, this::rename));
        Collections.addAll(events, this::undo, this::undo, this::revert);
      }
      Collections.shuffle(events, random);
      deck.addAll(events);
    }
    return deck.removeFirst();
  }

  private void firstNight() {
    for (int record = 0; record < RECORDS + shape.giant(); record++) {
      String work = record < RECORDS ? records.anyWork() : RandomRecords.GIANT;
      live.put(newId(anySource()), records.draw(work));
    }
    live.keySet().stream()
        .map(RandomHistory::sourceOf)
        .distinct()
        .forEach(source -> send("first", source, holding(source), !source.isEmpty()));
  }

  /** An undo then revives rows that no job has read, and changes no record. */
  private void hideFromFirstJob() {
    Map<String, Map<String, List<String>>> rows = holding("a");
    rows.keySet().removeIf(id -> !workOf(id).equals(RandomRecords.GIANT));
    load("reload", "a", rows.isEmpty() ? holding("a") : rows);
    round();
    steps.add(new Step(Kind.CHANGE, "undo", "undo", Map.of("source", "a"), ""));
    beforeLatest.clear();
    touched.addAll(rows.keySet());
  }

  private void add() {
    String source = anySource();
    load("add", source, draw(1 + random.nextInt(FEW), source, records.anyWork()));
  }

  /** Enough records for a small block to be split. */
  private void growBlock() {
    String source = anySource();
    load("grow", source, draw(random.nextBoolean() ? 20 : 48, source, "work 0"));
  }

  private void edit() {
    String id = anyLive(_ -> true);
    Map<String, Map<String, List<String>>> rows = new TreeMap<>();
    for (int more = random.nextInt(3); more >= 0; more--) {
      String other = more == 0 ? id : anyLive(each -> sourceOf(each).equals(sourceOf(id)));
      rows.put(other, records.edit(live.get(other)));
    }
    load("edit", sourceOf(id), rows);
  }

  /** Sends a record as it is. */
  private void reload() {
    String id = anyLive(_ -> true);
    load("reload", sourceOf(id), Map.of(id, live.get(id)));
  }

  /** Mostly the member that was touched last, so that several of its versions are stored. */
  private void touchGiant() {
    if (!live.containsKey(inGiant) || random.nextInt(5) == 0) {
      inGiant = anyLive(each -> workOf(each).equals(RandomRecords.GIANT));
    }
    String id = inGiant;
    if (random.nextInt(6) == 0) {
      delete("giant", id);
    } else {
      String loaded = random.nextInt(4) > 0 ? id : newId(sourceOf(id));
      load("giant", sourceOf(id), Map.of(loaded, records.draw(RandomRecords.GIANT)));
    }
  }

  private void delete() {
    delete("delete", anyLive(_ -> true));
  }

  /** Deletes a record that a decision names, for a round or so. */
  private void rest() {
    decide(pick(List.of("together", "move", "apart")));
    delete("rest", pick(decided.getLast()));
    deck.add(Math.min(deck.size(), 4), this::bringBack);
  }

  /** Loads a deleted record again, first of all one whose decision rests. */
  private void bringBack() {
    List<String> resting =
        decided.stream().flatMap(List::stream).filter(gone::containsKey).toList();
    if (!gone.isEmpty()) {
      String id = pick(resting.isEmpty() ? List.copyOf(gone.keySet()) : resting);
      load(resting.isEmpty() ? "return" : "wake", sourceOf(id), Map.of(id, gone.get(id)));
    }
  }

  private void dump() {
    String source = pick(SOURCES);
    Map<String, Map<String, List<String>>> rows = holding(source);
    remember(source);
    for (int change = random.nextInt(shape.calm() ? 2 : 5);
        change > 0 && !rows.isEmpty();
        change--) {
      String lacking = pick(List.copyOf(rows.keySet()));
      rows.remove(lacking);
      remove(lacking);
      rows.computeIfPresent(
          anyLive(id -> sourceOf(id).equals(source)), (_, old) -> records.edit(old));
      rows.putAll(draw(1, source, records.anyWork()));
    }
    live.putAll(rows);
    send("dump", source, rows, true);
  }

  /** It lacks the record that ended the previous dump, and may be damaged. So it holds records. */
  private void doubtfulDump() {
    String source = pick(SOURCES);
    remember(source);
    List<String> lacking = List.copyOf(holding(source).keySet()).reversed().subList(0, FEW);
    live.compute(anyLive(id -> sourceOf(id).equals(source)), (_, old) -> records.edit(old));
    Map<String, Map<String, List<String>>> rows = holding(source);
    lacking.forEach(rows::remove);
    touched.add(lacking.getFirst());
    Map<String, String> query = query(source);
    query.putAll(Map.of("replace", "true", "rejects", "true"));
    String body = (random.nextBoolean() ? "{broken\n" : "") + lines(rows);
    steps.add(new Step(Kind.CHANGE, "doubtful dump", "batches", query, body));
  }

  /**
   * A cycle, or a chain that ends in a new id, in that of a removed record or in a clash. Its load
   * may be a dump, also a cut one, and may give a new record the id that the chain has left.
   */
  private void rename() {
    String source = random.nextBoolean() && !latestSource.isEmpty() ? latestSource : pick(SOURCES);
    Predicate<String> own = id -> sourceOf(id).equals(source);
    Set<String> named = new LinkedHashSet<>();
    decided.stream()
        .flatMap(List::stream)
        .filter(own.and(live::containsKey))
        .filter(_ -> random.nextBoolean())
        .forEach(named::add);
    Stream.generate(() -> anyLive(own)).limit(1 + random.nextInt(5)).forEach(named::add);
    List<String> chain = List.copyOf(named);
    String end =
        switch (random.nextInt(8)) {
          case 0, 1 -> chain.getFirst();
          case 2, 3 -> gone.keySet().stream().filter(own).findFirst().orElse(newId(source));
          case 4 -> anyLive(own);
          default -> newId(source);
        };
    Map<String, String> table = new LinkedHashMap<>(Map.of(newId(source), newId(source)));
    for (int i = 0; i < chain.size(); i++) {
      table.put(chain.get(i), i + 1 < chain.size() ? chain.get(i + 1) : end);
    }
    Map<String, String> query = query(source);
    query.put("renamed", RenamingModel.rows(table));
    if (live.containsKey(end) && !end.equals(chain.getFirst())) {
      steps.add(new Step(Kind.CHANGE, "clash", "batches", query, lines(draw(1, source, "work 0"))));
      return;
    }
    remember(source);
    Map<String, Map<String, List<String>>> moved = new TreeMap<>();
    chain.forEach(id -> moved.put(table.get(id), live.remove(id)));
    live.putAll(moved);
    decided.replaceAll(pair -> pair.stream().map(id -> table.getOrDefault(id, id)).toList());
    Map<String, Map<String, List<String>>> rows = draw(1, source, records.anyWork());
    rows.put(end, records.edit(live.get(end)));
    if (!live.containsKey(chain.getFirst()) && random.nextBoolean()) {
      rows.put(chain.getFirst(), records.draw(records.anyWork()));
    }
    live.putAll(rows);
    gone.keySet().removeAll(live.keySet());
    changed.addAll(moved.keySet());
    touched.addAll(chain);
    String what = pick(List.of("renaming load", "renaming dump", "renaming cut dump"));
    if (what.endsWith("dump")) {
      query.putAll(Map.of("replace", "true", "rejects", "true"));
      rows = holding(source);
    }
    boolean cut = what.contains("cut");
    if (cut) {
      rows.remove(end);
    }
    steps.add(new Step(Kind.CHANGE, what, "batches", query, lines(rows) + (cut ? "{cut\n" : "")));
  }

  private void undo() {
    String source = random.nextBoolean() ? latestSource : pick(SOURCES);
    Map<String, Map<String, List<String>>> before = beforeLatest.remove(source);
    if (before != null && !source.isEmpty()) {
      holding(source).keySet().stream().filter(id -> !before.containsKey(id)).forEach(this::remove);
      live.putAll(before);
      gone.keySet().removeAll(before.keySet());
      steps.add(new Step(Kind.CHANGE, "undo", "undo", Map.of("source", source), ""));
    }
  }

  private void compact() {
    remember("a");
    Map<String, Map<String, List<String>>> rows = draw(3, "a", records.anyWork());
    while (rows.size() < 9) {
      String id = anyLive(each -> sourceOf(each).equals("a"));
      rows.put(id, records.edit(live.get(id)));
    }
    live.putAll(rows);
    steps.add(new Step(Kind.COMPACT, "compact", "batches", query("a"), lines(rows)));
  }

  /** Parts records that are likely to match, and joins any. */
  private void decide(String action) {
    String one =
        decided.isEmpty() || random.nextInt(3) > 0 ? anyLive(_ -> true) : pick(pick(decided));
    boolean near = live.containsKey(one) && (action.equals("apart") || random.nextBoolean());
    String other = anyLive(id -> !id.equals(one) && (!near || workOf(id).equals(workOf(one))));
    decided.add(List.of(one, other));
    override(action, decided.getLast());
  }

  private void split() {
    String id = anyLive(each -> workOf(each).equals(RandomRecords.GIANT));
    decided.add(List.of(id));
    override("split", decided.getLast());
  }

  private void forget() {
    List<List<String>> pairs = decided.stream().filter(ids -> ids.size() == 2).toList();
    if (!pairs.isEmpty()) {
      List<String> pair = pick(pairs);
      decided.remove(pair);
      override("forget", pair);
    }
  }

  private void override(String action, List<String> named) {
    touched.addAll(named);
    String body = json(new TreeMap<>(Map.of("action", action, "ids", named)));
    steps.add(new Step(Kind.CHANGE, action, "overrides", Map.of(), body));
  }

  private void reweigh() {
    bonus = bonus == 1 ? 6 : 1;
  }

  private void changeRules() {
    if (random.nextBoolean()) {
      apartBelow = !apartBelow;
    } else {
      onePerSource = !onePerSource;
    }
  }

  private void revert() {
    steps.add(Step.of(Kind.REVERT, "revert", ""));
  }

  private void round() {
    steps.add(Step.of(Kind.ROUND, "round", shape.jobFile(bonus, apartBelow, onePerSource)));
    Collections.shuffle(touched, random);
    Stream<String> asked = Stream.concat(touched.stream().limit(3), Stream.of(anyLive(_ -> true)));
    steps.add(Step.of(Kind.READ, "read", asked.distinct().collect(Collectors.joining("\n"))));
    touched.clear();
  }

  private Map<String, Map<String, List<String>>> draw(int count, String source, String work) {
    Map<String, Map<String, List<String>>> rows = new TreeMap<>();
    while (rows.size() < count) {
      rows.put(newId(source), records.draw(work));
    }
    return rows;
  }

  private void load(String what, String source, Map<String, Map<String, List<String>>> rows) {
    remember(source);
    live.putAll(rows);
    gone.keySet().removeAll(rows.keySet());
    touched.addAll(rows.keySet());
    if (rows.size() <= FEW) {
      changed.addAll(rows.keySet());
    }
    send(what, source, rows, false);
  }

  private void send(
      String what, String source, Map<String, Map<String, List<String>>> rows, boolean dump) {
    Map<String, String> query = query(source);
    if (dump) {
      query.putAll(Map.of("replace", "true", "max_shrink", "100"));
    }
    steps.add(new Step(Kind.CHANGE, what, "batches", query, lines(rows)));
  }

  private void delete(String what, String id) {
    remember(sourceOf(id));
    remove(id);
    String body = lines(Map.of(id, Map.of()));
    steps.add(new Step(Kind.CHANGE, what, "deletions", query(sourceOf(id)), body));
  }

  private void remove(String id) {
    if (live.containsKey(id)) {
      gone.put(id, live.remove(id));
      touched.add(id);
    }
  }

  private void remember(String source) {
    latestSource = source;
    beforeLatest.put(source, holding(source));
  }

  private Map<String, Map<String, List<String>>> holding(String source) {
    Map<String, Map<String, List<String>>> rows = new TreeMap<>(live);
    rows.keySet().removeIf(id -> !sourceOf(id).equals(source));
    return rows;
  }

  private static Map<String, String> query(String source) {
    Map<String, String> query = new TreeMap<>(Map.of("format", "jsonl"));
    if (!source.isEmpty()) {
      query.put("source", source);
    }
    return query;
  }

  private static String lines(Map<String, Map<String, List<String>>> rows) {
    StringBuilder lines = new StringBuilder();
    rows.forEach(
        (id, fields) -> {
          Map<String, Object> row = new LinkedHashMap<>();
          row.put("id", id.substring(id.indexOf(':') + 1));
          row.putAll(fields);
          lines.append(json(row)).append('\n');
        });
    return lines.toString();
  }

  private static String json(Object value) {
    return JsonMapper.shared().writeValueAsString(value);
  }

  /** The source of an id, or an empty text. */
  static String sourceOf(String id) {
    return id.substring(0, Math.max(0, id.indexOf(':')));
  }

  private String workOf(String id) {
    return RandomRecords.workOf(live.get(id));
  }

  private String anySource() {
    return shape.sourceless() && random.nextInt(6) == 0 ? "" : pick(SOURCES);
  }

  /** New ids fall between the old ones. */
  private String newId(String source) {
    return (source.isEmpty() ? "" : source + ":")
        + pick(ID_STARTS)
        + random.nextInt(100)
        + "-"
        + ids++;
  }

  /** A wanted record if there is one, or else any. Half of the time it has changed before. */
  private String anyLive(Predicate<String> wanted) {
    List<String> fitting = live.keySet().stream().filter(wanted).toList();
    List<String> again = fitting.stream().filter(changed::contains).toList();
    if (!again.isEmpty() && random.nextBoolean()) {
      return pick(again);
    }
    return pick(fitting.isEmpty() ? List.copyOf(live.keySet()) : fitting);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
