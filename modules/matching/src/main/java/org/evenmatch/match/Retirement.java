package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RetireWork;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.plan.Bundles;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** A change round's stage that takes the members that went out of stored blocks. */
final class Retirement {
  private static final int MEMBERS_PER_TASK = 1 << 16;
  private static final double NANOS_PER_MEMBER = 50;

  /** A stored block, and those of its members that went. */
  record Loss(StoredBlock stored, StoredBlock went) {}

  /** Some of a block's sub-blocks, from this one on. */
  private record Share(Loss loss, int first, List<SubBlock> subBlocks) {
    long members() {
      return subBlocks.stream().mapToLong(SubBlock::size).sum();
    }

    RetireWork.Search search() {
      return new RetireWork.Search(
          SubBlockFiles.of(loss.went.subBlocks()), SubBlockFiles.of(subBlocks));
    }
  }

  private Retirement() {}

  /** Returns what is left of each block. */
  static Map<Key, StoredBlock> run(
      FlowContext flow, String name, PlanResources resources, List<Loss> losses) {
    List<Share> shares = new ArrayList<>();
    for (Loss loss : losses) {
      int first = 0;
      // Each share reads all members that went.
      double most = Math.max(MEMBERS_PER_TASK, 4.0 * loss.went.size());
      for (List<SubBlock> some : Bundles.of(loss.stored.subBlocks(), SubBlock::size, most)) {
        shares.add(new Share(loss, first, some));
        first += some.size();
      }
    }
    List<List<Share>> bundles = Bundles.of(shares, Share::members, MEMBERS_PER_TASK);
    List<Task<RetireWork.Summary>> tasks = new ArrayList<>();
    for (List<Share> bundle : bundles) {
      tasks.add(
          new Task<>(
              new RetireWork(bundle.stream().map(Share::search).toList()),
              List.of(),
              resources.workers().get(tasks.size() % resources.workers().size()).id(),
              0,
              NANOS_PER_MEMBER * bundle.stream().mapToLong(Share::members).sum()));
    }
    Iterator<Stage.Accepted<RetireWork.Summary>> done =
        flow.submit(name, RetireWork.Summary.class, tasks).await().iterator();
    Map<Key, StoredBlock> remaining = new HashMap<>();
    losses.forEach(loss -> remaining.put(loss.stored.key(), loss.stored));
    for (List<Share> bundle : bundles) {
      Iterator<List<RetireWork.Shrunk>> found = done.next().summary().shrunk().iterator();
      for (Share share : bundle) {
        remaining.computeIfPresent(
            share.loss.stored.key(), (_, block) -> block.after(share.first, found.next()));
      }
    }
    for (Loss loss : losses) {
      int left = Objects.requireNonNull(remaining.get(loss.stored.key())).size();
      CoverageCheck.requireEqual(
          "members that left a stored block", loss.went.size(), loss.stored.size() - left);
    }
    return remaining;
  }
}
