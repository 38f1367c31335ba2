package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Short look-ups for one call, which costs more than they do.
 *
 * @param file the first one's. Its first holder has all their files, and any other must fetch some.
 */
record WorkBundle(FileRef file, List<byte[]> works) implements FileWork<WorkBundle.Replies> {
  record Replies(List<ResultCalls.Reply> each) implements Packed {}

  /** Answers in order. What this node holds runs {@code here}. */
  static <A extends Packed> List<A> runAll(
      List<? extends FileWork<A>> works,
      String self,
      Function<FileWork<A>, List<String>> holders,
      Function<FileWork<A>, A> here,
      Function<WorkBundle, Replies> call) {
    Map<String, List<Integer>> byNode = assign(works.stream().map(holders).toList(), self);
    Map<Integer, A> answers = new HashMap<>();
    byNode.getOrDefault(self, List.of()).forEach(at -> answers.put(at, here.apply(works.get(at))));
    byNode.remove(self);
    List<Map.Entry<String, List<Integer>>> calls = List.copyOf(byNode.entrySet());
    List<Replies> replies =
        Parallel.map(
            calls,
            calls.size(),
            each ->
                call.apply(of(each.getKey(), each.getValue().stream().map(works::get).toList())));
    for (int node = 0; node < calls.size(); node++) {
      List<Integer> places = calls.get(node).getValue();
      for (int at = 0; at < places.size(); at++) {
        int place = places.get(at);
        answers.put(place, replies.get(node).each.get(at).open(works.get(place)));
      }
    }
    return IntStream.range(0, works.size())
        .mapToObj(at -> Objects.requireNonNull(answers.get(at)))
        .toList();
  }

  /** Each goes to its holder that could take most, and ties go by chance to spread the load. */
  private static Map<String, List<Integer>> assign(List<List<String>> holders, String self) {
    Map<String, Integer> able = new HashMap<>();
    holders.stream()
        .filter(nodes -> !nodes.contains(self))
        .flatMap(List::stream)
        .forEach(node -> able.merge(node, 1, Integer::sum));
    List<String> best = new ArrayList<>(able.keySet());
    Collections.shuffle(best);
    best.sort(Comparator.comparingInt(node -> -able.getOrDefault(node, 0)));
    best.addFirst(self);
    Map<String, List<Integer>> byNode = new LinkedHashMap<>();
    for (int at = 0; at < holders.size(); at++) {
      String node = best.stream().filter(holders.get(at)::contains).findFirst().orElse(self);
      byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(at);
    }
    return byNode;
  }

  private static WorkBundle of(String node, List<? extends FileWork<?>> works) {
    FileRef first = works.getFirst().file();
    return new WorkBundle(
        first.heldBy(Stream.concat(Stream.of(node), first.holders().stream()).distinct().toList()),
        works.stream().map(Wire::encode).toList());
  }

  @Override
  public boolean isSticky() {
    return true;
  }

  @Override
  public boolean isLookUp() {
    return true;
  }

  @Override
  public Replies run(FileSource files) {
    return run(files, ValueCache.NONE);
  }

  @Override
  public Replies run(FileSource files, ValueCache cache) {
    return new Replies(
        works.stream()
            .map(work -> ResultCalls.Reply.to(Wire.decode(work, FileWork.class), files, cache))
            .toList());
  }

  @Override
  public Class<Replies> answerType() {
    return Replies.class;
  }
}
