package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.search.EntitySearch;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.files.FileWork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntitySearchTest {
  @TempDir private Path scratch;

  @Test
  void aBooleanQueryFindsTheEntitiesWhoseLiveMembersMeetItTogether() {
    SplittableRandom random = new SplittableRandom(1);
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    for (int night = 0; night < 2; night++) {
      for (String source : List.of("a", "b")) {
        test.load(
            source,
            random
                .ints(150, 0, 200)
                .mapToObj(
                    id ->
                        TestCatalogue.row(
                            source + ":" + id, random.nextInt(90), random.nextInt(12)))
                .toList());
      }
      test.publish(100);
    }
    PublishedEntities entities = test.latest();
    Map<String, Set<LastingId>> byWord = new HashMap<>();
    test.live.forEach(
        (id, value) ->
            byWord
                .computeIfAbsent(value.substring(7), _ -> new HashSet<>())
                .add(entities.entityOf(id).orElseThrow()));
    PublishedRules rules = PublishedRules.read(test.files, entities, null);
    PublishedRecords published =
        new PublishedRecords(
            test::publishedSnapshot, entities, () -> rules, FileWork.Runner.here(test.files));

    for (int round = 0; round < 100; round++) {
      List<String> postfix = new ArrayList<>();
      Set<LastingId> expected = query(random, 3, byWord, postfix);

      assertThat(new EntitySearch(published, test.files, _ -> Optional.empty()).find(postfix))
          .as("%s", postfix)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
    for (List<String> bad :
        List.of(List.of("v=1", "and"), List.of("v=1", "v=2"), List.<String>of())) {
      assertThatThrownBy(
              () -> new EntitySearch(published, test.files, _ -> Optional.empty()).find(bad))
          .isInstanceOf(Failure.class);
    }
  }

  private static Set<LastingId> query(
      SplittableRandom random,
      int depth,
      Map<String, Set<LastingId>> byWord,
      List<String> postfix) {
    int kind = depth == 0 ? 3 : random.nextInt(4);
    if (kind == 3) {
      String word = Integer.toString(random.nextInt(13));
      postfix.add("v=" + word);
      return new HashSet<>(byWord.getOrDefault(word, Set.of()));
    }
    Set<LastingId> left = query(random, depth - 1, byWord, postfix);
    Set<LastingId> right = query(random, depth - 1, byWord, postfix);
    postfix.add(List.of("and", "or", "not").get(kind));
    var _ =
        kind == 0 ? left.retainAll(right) : kind == 1 ? left.addAll(right) : left.removeAll(right);
    return left;
  }
}
