package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.batch.DatasetPosition;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;

/** The numbers in one answer hold together, whatever changes while they are counted. */
class OneMomentTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");

  @Test
  void aListingLeavesOutACountThatIsNewerThanItsBatches() throws IOException {
    load("s", false, "1,a\n");
    load(null, false, "s:2,a\nz,a\n");

    ListDatasets.Dataset listed = racing(1).queries().describe("d");

    assertThat(listed.batches()).hasSize(2);
    assertThat(listed.sources().getFirst().live()).isEqualTo(2);
    assertThat(listed.live()).isNull();
    assertThat(datasets.queries().describe("d").live()).isEqualTo(4);
  }

  @Test
  void anOvertakenDeletionNamesTheIdsThatAreUnknownWhenItIsConfirmed() throws IOException {
    load("s", false, "b,v\nc,v\n");
    Caller slow = new Caller("slow", datasets.position());
    load("s", false, "z,v\n");
    BatchReceipt receipt;
    // The cleaner of these tests has a short timeout.
    synchronized (cluster) {
      Overtaken first =
          catchThrowableOfType(
              Overtaken.class, () -> datasets.delete("d", slow, SOURCE, files("ids", "a\nb\nc\n")));
      load("s", true, "a,v\nb,v\n");
      // Datasets would ask on another thread, which this lock keeps out.
      long position = cluster.query(new DatasetPosition());
      receipt = nodes.get("c").confirm("d", first.upload(), position, null);
    }
    assertThat(receipt.unknownIds()).containsExactly("s:c");
    assertThat(receipt.unknown()).isOne();
  }

  @Test
  void aDeletionThatOtherChangesKeepOutrunningGivesNoStaleCount() throws IOException {
    load("s", false, "0,v\nz,v\n");

    BatchReceipt receipt = racing(100).delete("d", caller("x"), SOURCE, files("ids", "0\n5\nz\n"));

    assertThat(receipt.removed()).isNull();
    assertThat(receipt.unknown()).isNull();
    assertThat(receipt.unknownIds()).isNull();
  }

  /** A node on which each of the first reads of a file lets another load get in. */
  private Datasets racing(int loads) {
    AtomicInteger left = new AtomicInteger(loads);
    FileSource racing =
        (file, offset, length) -> {
          int number = left.getAndDecrement();
          try {
            if (number > 0) {
              datasets.load(
                  "d",
                  caller("race" + number),
                  SOURCE,
                  null,
                  csv("id,v\nzz" + number + ",v\n"),
                  null);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return files.read(file, offset, length);
        };
    Rpc rpc = network.node("e:1");
    Datasets.Storage storage = new Datasets.Storage(racing, files::sink, refs -> refs, this::sound);
    return new Datasets(
        cluster.add("e", "e:1", rpc),
        rpc,
        storage,
        scratch,
        MemoryPlan.of(1L << 30, 4).nodeBudget(1),
        Duration.ofMillis(1),
        smallBytes());
  }
}
