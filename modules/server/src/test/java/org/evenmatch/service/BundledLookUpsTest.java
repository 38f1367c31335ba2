package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.store.HedgedCaller;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The fixed delay is an hour here, so only a hedge by measured times ends a wait. */
@Timeout(120)
final class BundledLookUpsTest implements BundledLookUps.Nodes {
  private static final WorkBundle EMPTY = new WorkBundle(new FileRef("f", 1, List.of()), List.of());

  private final HedgedCaller caller = new HedgedCaller();
  private final BundledLookUps lookUps =
      new BundledLookUps("self", caller, Duration.ofHours(1), this);
  private final Set<String> paused = ConcurrentHashMap.newKeySet();
  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final Set<String> near = ConcurrentHashMap.newKeySet();
  private final List<String> called = new CopyOnWriteArrayList<>();
  private final Semaphore resumed = new Semaphore(0);

  @AfterEach
  void resume() {
    resumed.release(1000);
  }

  @Test
  void aPausedHoldersLookUpsGoToTheirOwnOtherHolders() {
    List<WorkBundle> works =
        IntStream.range(0, 12).mapToObj(n -> work(n, "shared", "a" + n, "b" + n)).toList();
    IntStream.range(0, 16).forEach(_ -> assertAnswers(works));
    paused.addAll(List.of("shared", "a0"));

    assertAnswers(works);
  }

  @Test
  void aHolderWithoutARelayIsPreferredAndThisNodeMost() {
    near.add("b");
    assertAnswers(List.of(work(0, "a", "b"), work(1, "a", "b", "self")));

    assertThat(called).startsWith("b");
  }

  @Test
  void whatNoHolderAnswersIsReadHere() {
    down.addAll(List.of("a", "b"));
    assertAnswers(List.of(work(0, "a", "b"), work(1, "a")));

    assertThat(called).containsOnly("a", "b");
  }

  /** Its answer has so many parts. */
  private static WorkBundle work(int number, String... holders) {
    return new WorkBundle(
        new FileRef("f" + number, 1, List.of(holders)),
        Collections.nCopies(number, Wire.encode(EMPTY)));
  }

  private void assertAnswers(List<WorkBundle> works) {
    assertThat(lookUps.runAll(works).stream().map(answer -> answer.each().size()))
        .containsExactlyElementsOf(IntStream.range(0, works.size()).boxed().toList());
  }

  @Override
  public List<String> holders(FileWork<?> work, Set<String> tried) {
    return work.file().holders().stream().filter(holder -> !tried.contains(holder)).toList();
  }

  @Override
  public boolean isNear(String holder) {
    return near.contains(holder);
  }

  @Override
  public <A extends Packed> A runHere(FileWork<A> work) {
    return work.run(new MemoryFiles());
  }

  @Override
  public WorkBundle.Replies call(String holder, WorkBundle bundle) {
    called.add(holder);
    if (down.contains(holder)) {
      throw Failure.notNow("down");
    }
    if (paused.contains(holder)) {
      resumed.acquireUninterruptibly();
    }
    assertThat(bundle.works())
        .allMatch(work -> Wire.decode(work, FileWork.class).file().holders().contains(holder));
    return runHere(bundle);
  }
}
