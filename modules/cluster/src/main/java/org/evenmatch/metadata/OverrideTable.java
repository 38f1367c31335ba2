package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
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
   * @param rested its ids, in order, that records took at that position; an undo leaves them as
   *     they are
   */
  record Made(
      long added,
      Decision decision,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long renamed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> rested,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer row) {
    static final Comparator<Made> ORDER =
        Comparator.comparingLong(Made::added)
            .thenComparingInt(made -> made.row == null ? 0 : made.row);

    /** Whether an id follows a renaming, or for a position above zero the undo of that one's. */
    boolean follows(String id, long from) {
      return from == 0
          || (since() >= from && (rested == null || Collections.binarySearch(rested, id) < 0));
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
    add(dataset, new Made(position, decision, null, null, null));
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
      add(dataset, new Made(position, added.get(row), null, null, row));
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
   * What new ids make of the decisions that hold from a position or a later one. It changes
   * nothing.
   */
  RenamedDecisions renamed(String dataset, Map<String, String> ids, long from) {
    Standing own = of(dataset);
    return RenamedDecisions.of(
        own.byPosition.values(), ids, (decision, id) -> own.made(decision).follows(id, from));
  }

  /** Each copy takes its decision's place in the order. */
  void rename(String dataset, RenamedDecisions renamed, long position) {
    List<Made> changed =
        of(dataset)
            .all()
            .filter(
                made ->
                    renamed.copies().containsKey(made.decision())
                        || renamed.repeated().contains(made.decision()))
            .toList();
    end(dataset, changed.stream().map(Made::decision).toList(), position);
    for (Made made : changed) {
      Decision copy = renamed.copies().get(made.decision());
      if (copy != null) {
        List<String> rested =
            made.decision().ids().filter(renamed.resting()::contains).sorted().toList();
        add(
            dataset,
            new Made(made.added(), copy, position, rested.isEmpty() ? null : rested, made.row()));
      }
    }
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
          bytes -= unneeded ? OverrideRoom.bytes(old.made().decision()) : 0;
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
    bytes += OverrideRoom.bytes(made.decision());
  }

  private void end(String dataset, List<Decision> decisions, long position) {
    Standing own = of(dataset);
    for (Decision decision : decisions) {
      ended.add(new Ended(dataset, own.made(decision), position));
      own.byPosition.remove(own.made(decision));
      own.positions.remove(decision);
      own.graph.remove(decision);
    }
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
    bytes += all.stream().mapToLong(old -> OverrideRoom.bytes(old.made().decision())).sum();
  }
}
