package org.evenmatch.entity.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EntityFileTest {
  private static final int ROWS = 60_000;

  @Test
  @Timeout(60)
  void readsThatShareAVisitorFetchAndUnpackLargePagesInTurn() throws InterruptedException {
    MemoryFiles files = new MemoryFiles();
    AtomicReference<FileRef> file = new AtomicReference<>();
    EntityFile.Writer writer = new EntityFile.Writer(1);
    new Random(1)
        .longs(ROWS)
        .forEach(id -> writer.add(EntityFile.Listing.ENTITIES, IdView.of("" + id), IdView.of("e")));
    writer.save((content, length) -> file.updateAndGet(_ -> files.save(content, length)));
    AtomicInteger pages = new AtomicInteger();
    FileSource counting =
        (ref, offset, length) -> {
          pages.addAndGet(offset > 0 ? 1 : 0);
          return files.read(ref, offset, length);
        };
    CountDownLatch visiting = new CountDownLatch(1);
    CompletableFuture<Object> goOn = new CompletableFuture<>();
    AtomicInteger rows = new AtomicInteger();
    Consumer<PatchedPart.Row> visitor =
        _ -> {
          rows.incrementAndGet();
          visiting.countDown();
          goOn.join();
        };
    Runnable read = () -> new PatchedPart(file.get(), 1, null).read(counting, 0, 1, visitor);

    Thread first = Thread.ofPlatform().start(read);
    visiting.await();
    Thread second = Thread.ofPlatform().start(read);
    while (second.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    List<Integer> meanwhile = List.of(pages.get(), rows.get());
    goOn.complete(true);
    first.join();
    second.join();

    assertThat(meanwhile).containsExactly(1, 1);
    assertThat(rows).hasValue(2 * ROWS);
  }
}
