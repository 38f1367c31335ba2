package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.override.DecisionGraph;
import org.evenmatch.dataset.override.ImportedDecisions;
import org.evenmatch.dataset.override.RenamedDecisions;
import org.jspecify.annotations.Nullable;

/**
 * The overrides of all data sets. Like a batch, a decision records the positions at which it came
 * and went. So the pin of a job's snapshot holds its decisions too, and no job needs a copy.
 */
public final class OverrideTable {

  /**
   * A decision, whose place in the order is {@code added}, and then its {@code row} in a table.
   *
   * @param renamed the position from which on it has these ids, if it was made with others
   * @param origins for each of its ids that it had before a renaming gave that id to a record, the
   *     ids that the undo gives it back. A note lasts until its own id is renamed again.
   * @param repeats the decisions that say the same only since a renaming, and so may part from it
   *     in an undo. They end with it.
   */
  record Made(
      long added,
      Decision decision,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long renamed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, List<String>> origins,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer row,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Made> repeats) {
    static final Comparator<Made> ORDER =
        Comparator.comparingLong(Made::added)
            .thenComparingInt(made -> made.row == null ? 0 : made.row);

    /** What takes the place of those of its ids that a renaming, or an undo, concerns. */
    Map<String, List<String>> newIds(Map<String, String> ids, boolean undoes) {
      Map<String, List<String>> own = new HashMap<>();
      decision
          .ids()
          .forEach(
              id -> {
                String next = ids.get(id);
                if (next != null) {
                  own.put(
                      id,
                      undoes && origins != null
                          ? origins.getOrDefault(id, List.of(next))
                          : List.of(next));
                }
              });
      return own;
    }

    /** The same as this copy, which takes its place in the order. */
    Made as(Decision copy, Map<String, String> ids, boolean undoes) {
      Map<String, List<String>> notes = new TreeMap<>(origins == null ? Map.of() : origins);
      notes.keySet().removeIf(ids::containsKey);
      if (!undoes) {
        decision
            .ids()
            .filter(ids::containsKey)
            .collect(Collectors.groupingBy(ids::get))
            .forEach(
                (next, former) -> {
                  if (former.contains(next)) {
                    notes.put(next, former);
                  }
                });
      }
      return new Made(added, copy, null, notes.isEmpty() ? null : notes, row, null);
    }

    Made from(long position, List<Made> hidden) {
      return new Made(added, decision, position, origins, row, hidden.isEmpty() ? null : hidden);
    }

    Stream<Made> withRepeats() {
      return repeats == null ? Stream.of(this) : Stream.concat(Stream.of(this), repeats.stream());
    }

    long bytes() {
      return withRepeats().mapToLong(each -> OverrideRoom.bytes(each.decision)).sum();
    }

    long since() {
      return renamed == null ? added : renamed;
    }
  }

  record Ended(String dataset, Made made, long removed) {}

  /** The standing decisions of one data set. */
  private static final class Standing {
    private final TreeMap<Made, Decision> byPosition = new TreeMap<>(Made.ORDER);
    private final IdentityHashMap<Decision, Made> positions = new IdentityHashMap<>();
    private final DecisionGraph graph = new DecisionGraph();

    Made made(Decision decision) {
      return Objects.requireNonNull(positions.get(decision));
    }

    Stream<Made> all() {
      return byPosition.keySet().stream();
    }
  }

  private final TreeMap<String, Standing> standing = new TreeMap<>();

  /** The decisions that were replaced, forgotten or dropped, and that a pin still holds. */
  private final List<Ended> ended = new ArrayList<>();

  private long bytes;

  /**
   * Makes a decision, and returns the number that it replaced. A refusal changes nothing.
   *
   * @param check throws if a decision may not be ended
   */
  public int decide(
      String dataset,
      Decision decision,
      long position,
      long smallestHeap,
      Consumer<Decision> check) {
    OverrideRoom.require(bytes + OverrideRoom.bytes(decision), smallestHeap);
    List<Decision> replaced = of(dataset).graph.replacedBy(decision);
    replaced.forEach(check);
    end(dataset, replaced, position);
    add(dataset, new Made(position, decision, null, null, null, null));
    return replaced.size();
  }

  /** Makes the decisions of a table, which share a position. A refusal changes nothing. */
  public ImportedDecisions decideAll(
      String dataset, List<Decision> rows, long position, long time, long smallestHeap) {
    ImportedDecisions change = ImportedDecisions.of(of(dataset).byPosition.values(), rows, time);
    List<Decision> added = change.added();
    if (!added.isEmpty()) {
      OverrideRoom.require(
          bytes + added.stream().mapToLong(OverrideRoom::bytes).sum(), smallestHeap);
    }
    end(dataset, change.replaced(), position);
    for (int row = 0; row < added.size(); row++) {
      add(dataset, new Made(position, added.get(row), null, null, row, null));
    }
    return change;
  }

  /** Ends the decisions on two records, and returns their number. A refusal changes nothing. */
  public int forget(
      String dataset, String one, String other, long position, Consumer<Decision> check) {
    List<Decision> forgotten = of(dataset).graph.toForget(one, other);
    forgotten.forEach(check);
    end(dataset, forgotten, position);
    return forgotten.size();
  }

  /** The ids of a source, or for null all, in the standing decisions that came after a position. */
  public List<String> named(String dataset, @Nullable String source, long after) {
    String prefix = source == null ? "" : source + ":";
    return of(dataset)
        .all()
        .filter(made -> made.since() > after)
        .flatMap(made -> made.decision().ids())
        .filter(id -> id.startsWith(prefix))
        .distinct()
        .toList();
  }

  /**
   * Throws if the decisions cannot take new ids, and changes nothing. The result renames them as of
   * a position.
   *
   * @param ids has a resting id that a record takes under itself
   * @param undoes whether this takes back the latest renaming of these ids
   */
  LongConsumer prepareRenaming(String dataset, Map<String, String> ids, boolean undoes) {
    List<Made> all = of(dataset).all().flatMap(Made::withRepeats).sorted(Made.ORDER).toList();
    RenamedDecisions renamed =
        RenamedDecisions.of(
            all.stream().map(Made::decision).toList(), index -> all.get(index).newIds(ids, undoes));
    return position -> {
      Set<Integer> changed = new TreeSet<>(renamed.copies().keySet());
      changed.addAll(renamed.repeated().keySet());
      end(
          dataset,
          changed.stream()
              .map(index -> all.get(index).decision())
              .filter(of(dataset).positions::containsKey)
              .toList(),
          position);

      IntFunction<Made> copy =
          index ->
              all.get(index)
                  .as(renamed.copies().getOrDefault(index, all.get(index).decision()), ids, undoes);
      changed.stream()
          .collect(Collectors.groupingBy(renamed::standingFor, TreeMap::new, Collectors.toList()))
          .forEach(
              (stands, alike) ->
                  add(
                      dataset,
                      copy.apply(stands)
                          .from(
                              position,
                              alike.stream()
                                  .filter(index -> !index.equals(stands))
                                  .map(copy::apply)
                                  .toList())));
    };
  }

  void drop(String dataset, long position) {
    of(dataset).all().forEach(made -> ended.add(new Ended(dataset, made, position)));
    standing.remove(dataset);
  }

  /** Frees the ended decisions that no pin holds, given the positions of each data set's pins. */
  void releaseUnneeded(Function<String, NavigableSet<Long>> pinned) {
    Map<String, NavigableSet<Long>> pins = new HashMap<>();
    ended.removeIf(
        old -> {
          Long pin = pins.computeIfAbsent(old.dataset(), pinned).ceiling(old.made().since());
          boolean unneeded = pin == null || pin >= old.removed();
          bytes -= unneeded ? old.made().bytes() : 0;
          return unneeded;
        });
  }

  /**
   * The decisions that stood at the latest position or a pinned one, oldest first.
   *
   * @param ids if not null, only the decisions that name one of these records
   */
  public List<Decision> at(String dataset, long position, @Nullable Set<String> ids) {
    Standing own = of(dataset);
    // A copy of a sorted map takes no comparisons, and every round asks for all.
    TreeMap<Made, Decision> found =
        ids == null ? new TreeMap<>(own.byPosition) : new TreeMap<>(Made.ORDER);
    found.keySet().removeIf(made -> made.since() > position);
    Stream<Made> named =
        ids == null
            ? Stream.of()
            : ids.stream().flatMap(id -> own.graph.naming(id).stream()).map(own::made);
    Stream<Made> former =
        ended.stream()
            .filter(old -> old.dataset().equals(dataset) && old.removed() > position)
            .map(Ended::made)
            .filter(made -> ids == null || made.decision().ids().anyMatch(ids::contains));
    Stream.concat(named, former)
        .filter(made -> made.since() <= position)
        .forEach(made -> found.put(made, made.decision()));
    return List.copyOf(found.values());
  }

  private Standing of(String dataset) {
    return Objects.requireNonNullElseGet(standing.get(dataset), Standing::new);
  }

  private void add(String dataset, Made made) {
    Standing own = standing.computeIfAbsent(dataset, _ -> new Standing());
    own.byPosition.put(made, made.decision());
    own.positions.put(made.decision(), made);
    own.graph.add(made.decision());
    bytes += made.bytes();
  }

  private void end(String dataset, List<Decision> decisions, long position) {
    Standing own = of(dataset);
    for (Decision decision : decisions) {
      ended.add(new Ended(dataset, own.made(decision), position));
      own.byPosition.remove(own.made(decision));
      own.positions.remove(decision);
    }
    own.graph.removeAll(decisions);
  }

  @JsonProperty("standing")
  Map<String, List<Made>> snapshotStanding() {
    Map<String, List<Made>> all = new TreeMap<>();
    standing.forEach((dataset, own) -> all.put(dataset, own.all().toList()));
    all.values().removeIf(List::isEmpty);
    return all;
  }

  @JsonProperty("standing")
  void restoreStanding(Map<String, List<Made>> all) {
    all.forEach((dataset, own) -> own.forEach(made -> add(dataset, made)));
  }

  @JsonProperty("ended")
  List<Ended> snapshotEnded() {
    return ended;
  }

  @JsonProperty("ended")
  void restoreEnded(List<Ended> all) {
    ended.addAll(all);
    bytes += all.stream().mapToLong(old -> old.made().bytes()).sum();
  }
}
