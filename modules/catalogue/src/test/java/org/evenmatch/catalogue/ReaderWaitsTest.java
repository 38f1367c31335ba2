package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.review.ShownRecords;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.RemoteFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts what a node that holds no file waits for, to show some records. */
class ReaderWaitsTest {
  private static final int SOURCES = 12;

  private final List<Integer> indexSearches = new CopyOnWriteArrayList<>();
  private final AtomicInteger singleCalls = new AtomicInteger();

  @Test
  void recordsOfManySmallBatchesTakeAFewFanOuts(@TempDir Path scratch) {
    TestCatalogue test = new TestCatalogue(scratch, 1 << 20);
    List<String> changed = new ArrayList<>();
    List<String> old = new ArrayList<>();
    for (int source = 0; source < SOURCES; source++) {
      String name = "s" + source;
      for (int load = 0; load < 20; load++) {
        int own = load;
        test.load(
            name,
            IntStream.range(0, 10)
                .mapToObj(at -> TestCatalogue.row(name + ":" + at + "-" + own, own, at))
                .toList());
      }
      test.load(name, List.of(TestCatalogue.row(name + ":5-5", 80, source)));
      changed.add(name + ":5-5");
      old.add(name + ":5-0");
    }
    test.publish(100);

    show(test, changed);
    assertThat(indexSearches).singleElement().matches(count -> count <= 2 * SOURCES);
    assertThat(singleCalls).hasValue(SOURCES);

    indexSearches.clear();
    show(test, old);
    assertThat(indexSearches).hasSize(2);
  }

  private void show(TestCatalogue test, List<String> ids) {
    RemoteFiles remote = new RemoteFiles(test.files);
    PublishedEntities entities = test.latest();
    PublishedRecords published =
        new PublishedRecords(
            test::publishedSnapshot,
            entities.through(remote),
            () -> {
              throw new AssertionError("the rules are not needed");
            },
            counting(remote));

    List<ShownRecords.Shown> shown = ShownRecords.read(published, ids, true);

    assertThat(shown).map(ShownRecords.Shown::id).isEqualTo(ids);
    for (ShownRecords.Shown record : shown) {
      assertThat(record.fields()).containsEntry("v", List.of(test.live.get(record.id())));
      assertThat(entities.entityOf(record.id()).orElseThrow()).hasToString(record.entityId());
    }
    assertThat(remote.fetched())
        .isSubsetOf(entities.records().files().stream().map(file -> file.name()).toList());
  }

  private FileWork.Runner counting(RemoteFiles remote) {
    return new FileWork.Runner() {
      @Override
      public <A extends Packed> A run(FileWork<A> work) {
        singleCalls.incrementAndGet();
        return remote.run(work);
      }

      @Override
      public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
        if (works.getFirst().getClass().getSimpleName().equals("FindPositions")) {
          indexSearches.add(works.size());
        }
        return remote.runAll(works);
      }
    };
  }
}
