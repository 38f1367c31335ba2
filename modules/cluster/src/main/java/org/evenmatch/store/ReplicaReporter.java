package org.evenmatch.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.file.FindFiles;
import org.jspecify.annotations.Nullable;

/**
 * Tells the table which copies this node has. One change runs at a time, and a surplus copy is
 * deleted within its change, so the table never gains a copy that has just been deleted.
 */
final class ReplicaReporter {
  private final Metadata metadata;
  private final ReplicaDisk disk;
  private final String self;
  private final ReentrantLock lock = new ReentrantLock();
  private long turn;

  ReplicaReporter(Metadata metadata, ReplicaDisk disk, String self) {
    this.metadata = metadata;
    this.disk = disk;
    this.self = self;
  }

  /** Claims verified copies. Returns those that are still on the disk. */
  List<String> gain(List<String> names) {
    return inTurns(
        names,
        some -> {
          List<String> present = some.stream().filter(disk::has).toList();
          submit(null, present, List.of(), List.of());
          return present;
        });
  }

  void lose(List<String> names) {
    inTurns(names, some -> submit(null, List.of(), some, List.of()));
  }

  /** Deletes the copies that the table can spare, given who has just verified theirs. */
  List<String> giveUp(List<FileRef> witnessed) {
    return inTurns(
        witnessed,
        some -> {
          List<String> deletable = submit(null, List.of(), List.of(), some);
          deletable.forEach(disk::delete);
          return deletable;
        });
  }

  /** Lets this node's copies count again after a start or a recovery. */
  void vouch(String boot) {
    inTurns(List.of(boot), _ -> submit(boot, List.of(), List.of(), List.of()));
  }

  private <T> List<String> inTurns(List<T> items, Function<List<T>, List<String>> change) {
    List<String> results = new ArrayList<>();
    for (List<T> some :
        items.stream().gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE)).toList()) {
      try {
        lock.lockInterruptibly();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
      try {
        results.addAll(change.apply(some));
      } finally {
        lock.unlock();
      }
    }
    return results;
  }

  private List<String> submit(
      @Nullable String boot, List<String> gained, List<String> lost, List<FileRef> surplus) {
    while (true) {
      ChangeCopies.Outcome outcome =
          metadata.submit(new ChangeCopies(self, turn, boot, gained, lost, surplus));
      boolean sameTurn = outcome.turn() == turn;
      turn = outcome.turn();
      if (outcome.applied()) {
        return outcome.deletable();
      }
      if (sameTurn) {
        throw Failure.notNow("this node is no longer a member of the cluster");
      }
    }
  }
}
