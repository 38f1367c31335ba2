package org.evenmatch.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetMemoryTest {
  private final ParquetMemory memory = new ParquetMemory(RecordSink.unshared(1000L << 20));

  @Test
  void aFileThatWouldExhaustTheHeapIsRefused() {
    assertThatThrownBy(() -> memory.take(700L << 20))
        .isInstanceOfSatisfying(
            BadRecord.class, bad -> assertThat(bad.reason()).contains("600 MiB"));
  }

  @Test
  void aLargeReaderWaitsUntilItIsAlone() throws InterruptedException {
    MemoryBudget.Reservation first = memory.take(50L << 20);
    memory.take(50L << 20).close();
    Thread large = Thread.ofPlatform().start(() -> memory.take(500L << 20).close());
    while (large.isAlive() && large.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    assertThat(large.isAlive()).isTrue();
    first.close();
    assertThat(large.join(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void aLargePageLoadsInASmallHeap(@TempDir Path temp) throws IOException, InterruptedException {
    assertThat(inSmallHeap("large-page.parquet", temp)).contains("10000 rows");
  }

  @Test
  void aLargePageOfDeltasLoadsInASmallHeap(@TempDir Path temp)
      throws IOException, InterruptedException {
    assertThat(inSmallHeap("large-delta-page.parquet", temp)).contains("10000 rows");
  }

  private static String inSmallHeap(String file, Path temp)
      throws IOException, InterruptedException {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                LargePage.class.getName(),
                temp.toString(),
                file)
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    if (reader.waitFor() != 0) {
      throw new IllegalStateException(output);
    }
    return output;
  }

  /** Counts the rows of a file from pyarrow, whose 10,000 texts fill one page of 30 MB. */
  static final class LargePage {
    private LargePage() {}

    public static void main(String[] args) throws IOException {
      String name = args[1];
      AtomicInteger rows = new AtomicInteger();
      try (InputStream in = LargePage.class.getResourceAsStream("/org/evenmatch/format/" + name)) {
        RecordFiles.read(
            name, in, ReadOptions.DEFAULT, Path.of(args[0]), chunk -> rows.addAndGet(chunk.rows()));
        System.out.println(rows + " rows");
      } catch (Failure refusal) {
        System.out.println(refusal.getMessage());
      }
    }
  }
}
