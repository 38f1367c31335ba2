package org.evenmatch.entity.split;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.evenmatch.entity.component.ComponentResolver;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends each record of a home that has a match to the owner of its component, with its marks.
 *
 * @param only the decision {@link FindMarks#PARTED}, if only those components are wanted
 * @param dealt the decision {@link ComponentOwners#DECISION}, unless the owners are the homes
 */
record SendMembers(
    ComponentResolver resolve,
    Map<String, int[]> marks,
    @Nullable String only,
    @Nullable String dealt)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    Homes homes = resolve.homes();
    RecordWriter out = new RecordWriter(context.output(homes.count()));
    Function<IdView, int[]> marksOf = Marks.byId(marks);
    long[] parted = only == null ? null : context.decision(only, long[].class);
    ComponentOwners owners = dealt == null ? null : context.decision(dealt, ComponentOwners.class);
    resolve.run(
        context,
        (row, component) -> {
          if (component != null
              && (parted == null || Arrays.binarySearch(parted, component.hash()) >= 0)) {
            row.write(out.bytes);
            component.writeAfter(row.id, out.bytes);
            Marks.write(marksOf.apply(row.id), out.bytes);
            out.send(owners == null ? homes.of(component) : owners.of(component, homes.count()));
          }
        });
    return out.count();
  }
}
