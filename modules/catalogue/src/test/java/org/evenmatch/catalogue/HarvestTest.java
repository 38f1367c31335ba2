package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.catalogue.read.EntityListing;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.table.HashSpan;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Harvesters take one page after each publication, and never see the same one twice. */
class HarvestTest {
  private static final List<String> SOURCES = List.of("a", "b", "rare");

  @TempDir private Path scratch;

  /** Keeps what it was last told of each entity, and asks from its last list's first answer. */
  private static final class Harvester {
    final @Nullable String source;
    final int limit;
    final Map<LastingId, List<String>> copy = new HashMap<>();
    final Set<LastingId> everHeld = new HashSet<>();
    long from;
    long began;
    @Nullable Long next;
    int deletions;

    Harvester(@Nullable String source, int limit) {
      this.source = source;
      this.limit = limit;
    }

    void takePage(TestCatalogue test, Map<LastingId, List<String>> published) {
      if (next == null) {
        began = test.catalogue.latest().time() + 1;
      }
      var wanted = new EntityListing.Selection(from, Long.MAX_VALUE, source);
      EntityListing.Page page =
          listing(test).list(wanted, next == null ? Long.MIN_VALUE : next, limit);
      assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
      for (EntityListing.Item item : page.items()) {
        assertThat(item.time()).isBetween(from, test.catalogue.latest().time());
        assertThat(everHeld).contains(item.id());
        if (item.members() == 0) {
          copy.remove(item.id());
          deletions++;
        } else {
          copy.put(item.id(), published.get(item.id()));
          assertThat(published.get(item.id())).hasSize((int) item.members());
        }
      }
      next = page.next();
      from = next == null ? began : from;
    }

    Map<LastingId, List<String>> share(Map<LastingId, List<String>> published) {
      Map<LastingId, List<String>> share = new HashMap<>(published);
      share
          .values()
          .removeIf(
              members ->
                  source != null
                      && members.stream().noneMatch(member -> member.startsWith(source + ":")));
      return share;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aHarvesterEndsWithTheLatestPublicationThroughRevertsAndTrims(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    List<Harvester> harvesters = new ArrayList<>();
    for (int limit : List.of(1, 7, 1000)) {
      harvesters.add(new Harvester(null, limit));
      SOURCES.forEach(source -> harvesters.add(new Harvester(source, limit)));
    }
    Map<String, Map<LastingId, List<String>>> byJob = new HashMap<>();
    int steps = Integer.getInteger("evenmatch.harvest.publications", 40);
    for (int step = 0; step < steps; step++) {
      change(test, random, step == 0);
      Map<LastingId, List<String>> published =
          byJob.computeIfAbsent(test.catalogue.latest().job(), _ -> entities(test));
      for (Harvester harvester : harvesters) {
        harvester.everHeld.addAll(harvester.share(published).keySet());
        if (random.nextInt(4) > 0) {
          harvester.takePage(test, published);
        }
        if (step == steps - 1 || random.nextInt(25) == 0) {
          // The list under way ends, and one more brings what changed meanwhile.
          for (int lists = harvester.next == null ? 1 : 2;
              lists > 0;
              lists -= harvester.next == null ? 1 : 0) {
            harvester.takePage(test, published);
          }
          assertThat(harvester.copy).isEqualTo(harvester.share(published));
        }
      }
    }
    assertThat(harvesters).allMatch(harvester -> harvester.deletions > 0);
  }

  @Test
  void aListOfRecentChangesReadsNoOlderTimes() {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    for (int edit = 0; edit < 4; edit++) {
      int content = edit;
      test.load(
          "a",
          IntStream.range(0, edit < 2 ? 500 : 1)
              .mapToObj(id -> TestCatalogue.row("a:" + id, id + 7 * (content / 3), content))
              .toList());
      test.publish(100);
    }
    ChangeTimes times = test.catalogue.changeTimes(test.files);
    times.table().base().pieces().forEach(piece -> test.files.lose(piece.file().name()));

    long third = test.catalogue.publications().get(2).time();
    assertThat(times.since(test.files, HashSpan.ALL, third).stream()).hasSize(4);
  }

  private static void change(TestCatalogue test, SplittableRandom random, boolean first) {
    Catalogue catalogue = test.catalogue;
    int kind = catalogue.editions().size() < 2 ? 9 : random.nextInt(10);
    if (kind == 0) {
      test.become(catalogue.revert(catalogue.lastNumber(), null, 0));
    } else if (kind == 1) {
      test.revertTo(
          random.nextLong(
              Math.max(catalogue.oldest(), catalogue.lastNumber() - 6), catalogue.lastNumber()));
    } else {
      for (String source : SOURCES) {
        int ids = source.equals("rare") ? 4 : 40;
        List<TestSnapshots.Row> rows = new ArrayList<>();
        for (int left = first ? ids : random.nextInt(3); left > 0; left--) {
          String id = source + ":" + random.nextInt(ids);
          rows.add(
              random.nextInt(5) == 0
                  ? new TestSnapshots.Row(id, null)
                  : TestCatalogue.row(id, random.nextInt(45), random.nextInt(3)));
        }
        if (!rows.isEmpty()) {
          test.load(source, rows);
        }
      }
      test.publish(100);
    }
    if (random.nextInt(8) == 0) {
      test.become(test.catalogue.trimBefore(test.catalogue.lastNumber(), test.files));
    }
    test.archive(new ArchiveFlow.Limits(4, 2, 12, 60, 400));
  }

  private static EntityListing listing(TestCatalogue test) {
    return new EntityListing(test.files, test.latest(), test.catalogue.changeTimes(test.files));
  }

  /** Each entity's members with their contents, of a job that has just been published. */
  private static Map<LastingId, List<String>> entities(TestCatalogue test) {
    Map<LastingId, List<String>> entities = new HashMap<>();
    PublishedEntities latest = test.latest();
    test.live.forEach(
        (id, value) ->
            entities
                .computeIfAbsent(latest.entityOf(id).orElseThrow(), _ -> new ArrayList<>())
                .add(id + "=" + value));
    return entities;
  }
}
