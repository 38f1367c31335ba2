package org.evenmatch.dataset.override;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The decisions that stand in one data set, by the records that they name.
 *
 * <p>No chain of decisions joins two records that another decision parts. That holds for absent
 * records too, since any of them may come back.
 */
public final class DecisionGraph {
  /** A refusal shows so many decisions from each end of a longer chain. */
  private static final int SHOWN_PER_END = 10;

  private final Map<String, List<Decision>> byRecord = new HashMap<>();

  /**
   * The decisions that a new one takes the place of, which have the same records on each side. It
   * refuses a decision that contradicts the others, and changes nothing.
   */
  public List<Decision> replacedBy(Decision next) {
    List<Decision> ofLeft = naming(next.left().getFirst());
    List<Decision> ofRight = naming(next.right().getFirst());
    List<Decision> replaced =
        (ofLeft.size() <= ofRight.size() ? ofLeft : ofRight)
            .stream().filter(old -> old.sides().equals(next.sides())).toList();
    if (isSimple(next.left(), next) || isSimple(next.right(), next)) {
      return replaced;
    } else if (next.joins()) {
      checkJoin(next.left().getFirst(), next.right().getFirst(), replaced);
    } else {
      Map<String, @Nullable Decision> joined = joinedWith(next.left(), replaced);
      for (String id : next.right()) {
        if (joined.containsKey(id)) {
          throw contradiction("this", chainFrom(id, joined).reversed());
        }
      }
    }
    return replaced;
  }

  /**
   * Refuses decisions of which one parts what others join. It visits each record once, where adding
   * them one by one may walk a large group again and again.
   */
  static void requireConsistent(List<Decision> all) {
    DecisionGraph joins = new DecisionGraph();
    all.stream().filter(Decision::joins).forEach(joins::add);
    Map<String, String> groups = new HashMap<>();
    for (String id : joins.byRecord.keySet()) {
      if (!groups.containsKey(id)) {
        joins.joinedWith(List.of(id), List.of()).keySet().forEach(each -> groups.put(each, id));
      }
    }
    for (Decision parting : all.stream().filter(each -> !each.joins()).toList()) {
      Set<String> left = new HashSet<>();
      parting.left().forEach(id -> left.add(groups.getOrDefault(id, id)));
      for (String id : parting.right()) {
        if (left.contains(groups.getOrDefault(id, id))) {
          List<Decision> chain = chainFrom(id, joins.joinedWith(parting.left(), List.of()));
          throw contradiction(parting.describe(), chain.reversed());
        }
      }
    }
  }

  /** The decisions that have two records on different sides. It refuses records that have none. */
  public List<Decision> toForget(String one, String other) {
    List<Decision> found =
        naming(one).stream().filter(decision -> decision.concerns(one, other)).toList();
    if (found.isEmpty()) {
      throw Failure.notFound("there is no override on %s and %s".formatted(one, other));
    }
    return found;
  }

  /** The decisions that name a record, oldest first. */
  public List<Decision> naming(String id) {
    return byRecord.getOrDefault(id, List.of());
  }

  /** Adds a decision that {@link #replacedBy} has let pass. */
  public void add(Decision decision) {
    decision
        .ids()
        .forEach(id -> byRecord.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(decision));
  }

  /** Takes out these very objects. It passes each record's decisions once, however many go. */
  public void removeAll(List<Decision> decisions) {
    Set<Decision> gone = Collections.newSetFromMap(new IdentityHashMap<>());
    gone.addAll(decisions);
    decisions.stream()
        .flatMap(Decision::ids)
        .distinct()
        .forEach(
            id ->
                byRecord.computeIfPresent(
                    id, (_, own) -> own.removeIf(gone::contains) && own.isEmpty() ? null : own));
  }

  /**
   * Whether one side of a decision shows by itself that it contradicts nothing, as it is in no
   * decision yet, or is to be parted and is joined to none. That spares a walk through all that the
   * other is joined to.
   */
  private boolean isSimple(List<String> side, Decision next) {
    return side.stream()
        .map(this::naming)
        .allMatch(own -> next.joins() ? own.isEmpty() : own.stream().noneMatch(Decision::joins));
  }

  private void checkJoin(String one, String other, List<Decision> replaced) {
    Map<String, @Nullable Decision> some = joinedWith(List.of(one), replaced);
    Map<String, @Nullable Decision> others = joinedWith(List.of(other), replaced);
    Set<Decision> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    seen.addAll(replaced);
    for (String id : some.keySet()) {
      for (Decision parting : naming(id)) {
        List<String> pair =
            !parting.joins() && seen.add(parting)
                ? parting.pairAmong(some.keySet(), others.keySet()).orElse(null)
                : null;
        if (pair != null) {
          List<Decision> chain = new ArrayList<>(chainFrom(pair.getFirst(), some).reversed());
          chain.add(parting);
          chain.addAll(chainFrom(pair.getLast(), others));
          throw contradiction("this", chain);
        }
      }
    }
  }

  /** These records and all that are joined to them, nearest first, with the step to each. */
  private Map<String, @Nullable Decision> joinedWith(List<String> starts, List<Decision> replaced) {
    Map<String, @Nullable Decision> reached = new LinkedHashMap<>();
    starts.forEach(id -> reached.put(id, null));
    for (ArrayDeque<String> open = new ArrayDeque<>(starts); !open.isEmpty(); ) {
      String id = open.remove();
      for (Decision step : naming(id)) {
        if (step.joins() && !replaced.contains(step) && !reached.containsKey(beyond(id, step))) {
          reached.put(beyond(id, step), step);
          open.add(beyond(id, step));
        }
      }
    }
    return reached;
  }

  /** The steps from a record back to the start of the search that reached it. */
  private static List<Decision> chainFrom(String end, Map<String, @Nullable Decision> reached) {
    List<Decision> chain = new ArrayList<>();
    String id = end;
    for (Decision step = reached.get(id); step != null; step = reached.get(id)) {
      chain.add(step);
      id = beyond(id, step);
    }
    return chain;
  }

  private static String beyond(String id, Decision step) {
    return (step.left().contains(id) ? step.right() : step.left()).getFirst();
  }

  private static Failure contradiction(String what, List<Decision> chain) {
    StringBuilder message =
        new StringBuilder(what + " contradicts other overrides, so nothing was changed:");
    for (int i = 0; i < chain.size(); i++) {
      if (i < SHOWN_PER_END || i >= chain.size() - SHOWN_PER_END) {
        message.append("\n  ").append(chain.get(i).describe());
      } else if (i == SHOWN_PER_END) {
        message.append("\n  (%,d more)".formatted(chain.size() - 2 * SHOWN_PER_END));
      }
    }
    return Failure.badInput(message + "\nTake one of them back with --forget first.");
  }
}
