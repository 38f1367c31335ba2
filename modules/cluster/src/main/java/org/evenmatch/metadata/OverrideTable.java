package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/**
 * The overrides of all data sets. Like a batch, a decision records the positions at which it came
 * and went. So the pin of a job's snapshot holds its decisions too, and no job needs a copy.
 */
public final class OverrideTable {

  private static final long LEAST_BYTES = 16 << 20;
  private static final long MOST_BYTES = 256 << 20;
  private static final int HEAP_SHARE = 16;

  /** About what a decision and each of its ids take on the heap, beside their text. */
  private static final int DECISION_BYTES = 150;

  private static final int ID_BYTES = 120;

  record Made(long added, Decision decision) {}

  record Ended(String dataset, Made made, long removed) {}

  /** The standing decisions of one data set. */
  private static final class Standing {
    private final TreeMap<Long, Decision> byPosition = new TreeMap<>();
    private final IdentityHashMap<Decision, Long> positions = new IdentityHashMap<>();
    private final DecisionGraph graph = new DecisionGraph();

    Made made(Decision decision) {
      return new Made(Objects.requireNonNull(positions.get(decision)), decision);
    }

    Stream<Made> all() {
      return byPosition.values().stream().map(this::made);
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
    long most = Math.clamp(smallestHeap / HEAP_SHARE, LEAST_BYTES, MOST_BYTES);
    if (bytes + bytes(decision) > most) {
      throw Refusals.full(
          ("has %,d MiB for overrides, and they are full. Forget some overrides, or drop the jobs"
                  + " that still hold forgotten ones")
              .formatted(most >> 20));
    }
    List<Decision> replaced = of(dataset).graph.replacedBy(decision);
    replaced.forEach(check);
    end(dataset, replaced, position);
    add(dataset, new Made(position, decision));
    return replaced.size();
  }

  /** Ends the decisions on two records, and returns their number. A refusal changes nothing. */
  public int forget(
      String dataset, String one, String other, long position, Consumer<Decision> check) {
    List<Decision> forgotten = of(dataset).graph.toForget(one, other);
    forgotten.forEach(check);
    end(dataset, forgotten, position);
    return forgotten.size();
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
          Long pin = pins.computeIfAbsent(old.dataset(), pinned).ceiling(old.made().added());
          boolean unneeded = pin == null || pin >= old.removed();
          bytes -= unneeded ? bytes(old.made().decision()) : 0;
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
    Stream<Made> current =
        ids == null
            ? own.all()
            : ids.stream().flatMap(id -> own.graph.naming(id).stream()).map(own::made);
    Stream<Made> former =
        ended.stream()
            .filter(old -> old.dataset().equals(dataset) && old.removed() > position)
            .map(Ended::made)
            .filter(made -> ids == null || made.decision().ids().anyMatch(ids::contains));
    TreeMap<Long, Decision> found = new TreeMap<>();
    Stream.concat(current, former).forEach(made -> found.put(made.added(), made.decision()));
    return List.copyOf(found.headMap(position, true).values());
  }

  private Standing of(String dataset) {
    return Objects.requireNonNullElseGet(standing.get(dataset), Standing::new);
  }

  private void add(String dataset, Made made) {
    Standing own = standing.computeIfAbsent(dataset, _ -> new Standing());
    own.byPosition.put(made.added(), made.decision());
    own.positions.put(made.decision(), made.added());
    own.graph.add(made.decision());
    bytes += bytes(made.decision());
  }

  private void end(String dataset, List<Decision> decisions, long position) {
    Standing own = of(dataset);
    for (Decision decision : decisions) {
      ended.add(new Ended(dataset, own.made(decision), position));
      own.byPosition.remove(own.positions.remove(decision));
      own.graph.remove(decision);
    }
  }

  private static long bytes(Decision decision) {
    return DECISION_BYTES
        + utf8Bytes(decision.note().by() + decision.note().reason())
        + decision.ids().mapToLong(id -> ID_BYTES + utf8Bytes(id)).sum();
  }

  private static long utf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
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
    bytes += all.stream().mapToLong(old -> bytes(old.made().decision())).sum();
  }
}
