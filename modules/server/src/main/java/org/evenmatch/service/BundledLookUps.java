package org.evenmatch.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileWork;
import org.evenmatch.store.HedgedCaller;

/**
 * Runs many short look-ups in as few calls as may be. Those of a late call are also put to their
 * own other holders, so that no single node holds them up.
 *
 * @param longest see {@link HedgedCaller.Deadline}
 */
record BundledLookUps(String self, HedgedCaller caller, Duration longest, Nodes nodes) {
  interface Nodes {
    /** Those that are worth asking, apart from the {@code tried}. */
    List<String> holders(FileWork<?> work, Set<String> tried);

    /** Whether a call to it needs no relay. */
    boolean isNear(String holder);

    <A extends Packed> A runHere(FileWork<A> work);

    WorkBundle.Replies call(String holder, WorkBundle bundle);
  }

  /** Answers in order. What this node holds runs on this thread. */
  <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
    return runAll(works, Set.of());
  }

  private <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works, Set<String> tried) {
    Map<String, List<Integer>> byNode =
        assign(works.stream().map(work -> best(nodes.holders(work, tried))).toList());
    Map<Integer, A> answers = new HashMap<>();
    byNode
        .getOrDefault(self, List.of())
        .forEach(at -> answers.put(at, nodes.runHere(works.get(at))));
    byNode.remove(self);
    List<Map.Entry<String, List<Integer>>> calls = List.copyOf(byNode.entrySet());
    List<List<A>> replies =
        Parallel.map(
            calls,
            calls.size(),
            each -> ask(each.getKey(), each.getValue().stream().map(works::get).toList(), tried));
    for (int node = 0; node < calls.size(); node++) {
      List<Integer> places = calls.get(node).getValue();
      for (int at = 0; at < places.size(); at++) {
        answers.put(places.get(at), replies.get(node).get(at));
      }
    }
    return IntStream.range(0, works.size())
        .mapToObj(at -> Objects.requireNonNull(answers.get(at)))
        .toList();
  }

  private <A extends Packed> List<A> ask(
      String node, List<? extends FileWork<A>> works, Set<String> before) {
    Set<String> tried = new HashSet<>(before);
    tried.add(node);
    HedgedCaller.Deadline deadline =
        new HedgedCaller.Deadline(works.getFirst().getClass(), works.size(), longest);
    Function<String, List<A>> call = holder -> nodes.call(holder, WorkBundle.of(works)).open(works);
    Supplier<List<A>> elsewhere = () -> runAll(works, tried);
    // Reading a file here helps only once its last holder has failed.
    return works.stream().anyMatch(work -> tried.containsAll(work.file().holders()))
        ? caller.ask(List.of(node), true, deadline, call, elsewhere)
        : caller.ask(node, deadline, call, elsewhere);
  }

  private List<String> best(List<String> holders) {
    return holders.contains(self)
        ? List.of(self)
        : preferring(preferring(holders, holder -> !caller.doubts(holder)), nodes::isNear);
  }

  private static List<String> preferring(List<String> holders, Predicate<String> good) {
    List<String> better = holders.stream().filter(good).toList();
    return better.isEmpty() ? holders : better;
  }

  /** Each goes to its holder that could take most, and ties go by chance to spread the load. */
  private Map<String, List<Integer>> assign(List<List<String>> holders) {
    Map<String, Integer> able = new HashMap<>();
    holders.stream().flatMap(List::stream).forEach(node -> able.merge(node, 1, Integer::sum));
    List<String> best = new ArrayList<>(able.keySet());
    Collections.shuffle(best);
    best.sort(Comparator.comparingInt(node -> -able.getOrDefault(node, 0)));
    Map<String, Integer> ranks = new HashMap<>();
    best.forEach(node -> ranks.put(node, ranks.size()));
    Map<String, List<Integer>> byNode = new LinkedHashMap<>();
    for (int at = 0; at < holders.size(); at++) {
      String node =
          holders.get(at).stream()
              .min(Comparator.comparingInt(it -> ranks.getOrDefault(it, 0)))
              .orElse(self);
      byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(at);
    }
    return byNode;
  }
}
