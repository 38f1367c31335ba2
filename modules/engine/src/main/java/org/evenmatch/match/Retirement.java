package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RetireWork;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.plan.Bundles;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** A change round's stage that takes the members that went out of stored blocks. */
final class Retirement {
  private static final int MEMBERS_PER_TASK = 1 << 18;
  private static final double NANOS_PER_MEMBER = 100;

  /** A stored block, and those of its members that went. */
  record Loss(StoredBlock stored, StoredBlock went) {
    RetireWork.Search search() {
      return new RetireWork.Search(
          SubBlockFiles.of(went.subBlocks()), SubBlockFiles.of(stored.subBlocks()));
    }
  }

  private Retirement() {}

  /** Returns what is left of each block. */
  static Map<Key, StoredBlock> run(
      FlowContext flow, String name, PlanResources resources, List<Loss> losses) {
    List<List<Loss>> bundles = Bundles.of(losses, loss -> loss.stored.size(), MEMBERS_PER_TASK);
    List<Task<RetireWork.Summary>> tasks = new ArrayList<>();
    for (List<Loss> bundle : bundles) {
      tasks.add(
          new Task<>(
              new RetireWork(bundle.stream().map(Loss::search).toList()),
              List.of(),
              resources.workers().get(tasks.size() % resources.workers().size()).id(),
              0,
              NANOS_PER_MEMBER * bundle.stream().mapToLong(loss -> loss.stored.size()).sum()));
    }
    Iterator<Stage.Accepted<RetireWork.Summary>> done =
        flow.submit(name, RetireWork.Summary.class, tasks).await().iterator();
    Map<Key, StoredBlock> remaining = new HashMap<>();
    for (List<Loss> bundle : bundles) {
      Iterator<List<RetireWork.Shrunk>> found = done.next().summary().shrunk().iterator();
      for (Loss loss : bundle) {
        StoredBlock left = loss.stored.after(found.next());
        CoverageCheck.requireEqual(
            "members that left a stored block", loss.went.size(), loss.stored.size() - left.size());
        remaining.put(left.key(), left);
      }
    }
    return remaining;
  }
}
