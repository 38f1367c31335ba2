package org.evenmatch.entity.split;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evenmatch.entity.component.ComponentResolver;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Tells in which components the marked records of one home lie, as pairs of a mark and the hash of
 * its component. In a job without rules, only a component with opposed marks then goes to an owner,
 * so an override sets no limit to the size of the others.
 */
record FindMarks(ComponentResolver resolve, Map<String, int[]> marks) implements Work<long[]> {
  /** The decision that lists the hashes of those components, in rising order. */
  static final String PARTED = "parted-components";

  private record Found(int mark, long component) {}

  @Override
  public long[] run(TaskContext context) {
    Function<IdView, int[]> marksOf = Marks.byId(marks);
    Set<Found> found = new LinkedHashSet<>();
    if (!marks.isEmpty()) {
      resolve.run(
          context,
          (row, component) -> {
            for (int mark : marksOf.apply(row.id)) {
              if (component != null && !Marks.isGroup(mark)) {
                found.add(new Found(mark, component.hash()));
              }
            }
          });
    }
    return found.stream()
        .flatMapToLong(each -> LongStream.of(each.mark(), each.component()))
        .toArray();
  }

  /** The hashes of the components that hold both sides of a decision. */
  static long[] parted(List<Stage.Accepted<long[]>> homes) {
    Set<Found> all = new HashSet<>();
    for (Stage.Accepted<long[]> home : homes) {
      for (int i = 0; i < home.summary().length; i += 2) {
        all.add(new Found((int) home.summary()[i], home.summary()[i + 1]));
      }
    }
    return all.stream()
        .filter(each -> all.contains(new Found(Marks.opposite(each.mark()), each.component())))
        .mapToLong(Found::component)
        .sorted()
        .distinct()
        .toArray();
  }
}
