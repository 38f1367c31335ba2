package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.eventually;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

final class AwaitedFilesTest {
  private static final FileRef LARGE = new FileRef("job.a", 100 << 20, List.of("n1"));
  private static final FileRef OTHER = new FileRef("job.b", 100 << 20, List.of("n1"));
  private static final FileRef SMALL = new FileRef("job.c", 100, List.of("n1"));

  private final AwaitedFiles awaited = new AwaitedFiles();
  private final AtomicInteger asked = new AtomicInteger();

  @Test
  void aCommitWaitsUntilLittleIsLeft() {
    assertThat(serve(_ -> false, List.of(List.of(LARGE, OTHER), List.of(OTHER), List.of(SMALL))))
        .containsExactly(SMALL);
    assertThat(asked).hasValue(2);
  }

  @Test
  void whatHealingCannotMendGoesBackToTheCommit() {
    assertThat(serve(_ -> false, List.of(List.of(LARGE), List.of(LARGE)))).containsExactly(LARGE);
  }

  @Test
  void aNodeThatHasMissedOneRollCallIsCalledAgain() {
    assertThat(serve(_ -> true, List.of(List.of(LARGE), List.of(LARGE), List.of()))).isEmpty();
  }

  @Test
  void nobodyWaitsForAMonitorThatHasEnded() {
    CompletableFuture<List<FileRef>> left = new CompletableFuture<>();
    awaited.servedBy(
        () -> {
          Thread.startVirtualThread(
              () -> left.complete(awaited.await(() -> List.of(LARGE), _ -> true)));
          eventually("the request", awaited::hasNews);
        });

    assertThat(left.join()).containsExactly(LARGE);
    assertThat(awaited.await(() -> List.of(LARGE), _ -> true)).containsExactly(LARGE);
  }

  /** Has a commit find these answers in turn, beside a monitor that ends each request at once. */
  private List<FileRef> serve(Predicate<FileRef> looksWhole, List<List<FileRef>> answers) {
    Iterator<List<FileRef>> search = answers.iterator();
    CompletableFuture<List<FileRef>> left = new CompletableFuture<>();
    awaited.servedBy(
        () -> {
          var _ =
              left.completeAsync(
                  () -> awaited.await(search::next, looksWhole), Thread::startVirtualThread);
          eventually(
              "the commit goes on",
              () -> {
                awaited.take().forEach(this::end);
                return left.isDone();
              });
        });
    return left.join();
  }

  private void end(AwaitedFiles.Request request) {
    asked.incrementAndGet();
    request.done().complete(true);
  }
}
