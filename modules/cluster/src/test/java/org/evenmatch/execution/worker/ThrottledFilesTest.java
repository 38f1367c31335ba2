package org.evenmatch.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThrottledFilesTest {
  private static final FileRef FILE = new FileRef("file", 0, List.of());

  /** A store whose transfers hang until it is opened. */
  private static final class BusyStore implements RunFiles {
    final AtomicInteger begun = new AtomicInteger();
    final CompletableFuture<FileRef> opened = new CompletableFuture<>();

    FileRef transfer() {
      begun.incrementAndGet();
      return opened.join();
    }

    @Override
    public byte[] read(FileRef file, int offset, int length) {
      return new byte[transfer().size()];
    }

    @Override
    public FileSink sink(String owner) {
      return (_, _) -> transfer();
    }

    @Override
    public FileSink spreadingSink(String owner) {
      return sink(owner);
    }

    @Override
    public List<FileRef> restore(List<FileRef> files) {
      return files;
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 32", "100, 3", "1000, 1"})
  void computeNodesDivideTheTransfersOfFiveStorageNodes(int compute, int each)
      throws InterruptedException {
    List<Peer> peers =
        IntStream.range(0, 5 + compute)
            .mapToObj(node -> node < 5 ? Member.Role.STORAGE : Member.Role.COMPUTE)
            .map(
                role -> new Peer(new Member("", "", "", "", 1, 1, role), "", true, false, false, 0))
            .toList();
    BusyStore store = new BusyStore();
    RunFiles files = new ThrottledFiles(store, () -> peers);

    List<Thread> tasks = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      tasks.add(Thread.startVirtualThread(() -> files.read(FILE, 0, 0)));
      tasks.add(Thread.startVirtualThread(() -> files.sink("run").save(new byte[0], 0)));
      tasks.add(Thread.startVirtualThread(() -> files.spreadingSink("run").save(new byte[0], 0)));
    }
    while (store.begun.get() < each
        || tasks.stream().anyMatch(task -> task.getState() == Thread.State.RUNNABLE)) {
      Thread.sleep(1);
    }
    assertThat(store.begun).hasValue(each);

    store.opened.complete(FILE);
    for (Thread task : tasks) {
      task.join();
    }
    assertThat(store.begun).hasValue(tasks.size());
  }
}
