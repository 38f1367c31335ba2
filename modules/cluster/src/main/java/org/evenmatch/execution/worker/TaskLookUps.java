package org.evenmatch.execution.worker;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Runs a task's look-ups on the nodes that hold their files, and meanwhile those whose files are
 * here. What the others fail at is read here too, so the task fails as any reader of that file.
 *
 * @param waiting runs a wait for the other nodes
 */
record TaskLookUps(
    FileSource files, FileWork.Runner others, Predicate<FileRef> isHere, Consumer<Runnable> waiting)
    implements FileWork.Runner {

  @Override
  public <A extends Packed> A run(FileWork<A> work) {
    return runAll(List.of(work)).getFirst();
  }

  @Override
  public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
    List<? extends FileWork<A>> away =
        works.stream().filter(it -> !isHere.test(it.file())).toList();
    if (away.isEmpty()) {
      return here(works);
    }
    FutureTask<List<A>> calls = new FutureTask<>(() -> others.runAll(away));
    Thread.startVirtualThread(calls);
    Iterator<A> own = here(works.stream().filter(it -> isHere.test(it.file())).toList()).iterator();
    Iterator<A> answers = await(calls, away).iterator();
    return works.stream().map(it -> (isHere.test(it.file()) ? own : answers).next()).toList();
  }

  private <A extends Packed> List<A> await(
      FutureTask<List<A>> calls, List<? extends FileWork<A>> works) {
    try {
      waiting.accept(() -> Waits.result(calls));
      return calls.resultNow();
    } catch (Failure _) {
      Waits.checkInterrupt();
      return here(works);
    }
  }

  private <A extends Packed> List<A> here(List<? extends FileWork<A>> works) {
    return works.stream().map(work -> work.run(files)).toList();
  }
}
