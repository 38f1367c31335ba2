package org.evenmatch.entity.join;

import java.util.Map;
import java.util.function.Function;
import org.evenmatch.entity.component.EntityResolver;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Tells {@link JoinEntities} where the records of one home lie that decisions name. A row has an
 * entity, its component, whether that was split, and one of the record's marks.
 */
public record LocateDecided(EntityResolver resolve, Map<String, int[]> marks)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(1));
    if (!marks.isEmpty()) {
      Function<IdView, int[]> marksOf = Marks.byId(marks);
      resolve.run(
          context,
          (row, entity, split) -> {
            for (int mark : marksOf.apply(row.id)) {
              entity.write(out.bytes);
              (split == null ? entity : split).writeAfter(entity, out.bytes);
              out.bytes.writeByte(split == null ? 0 : 1);
              out.bytes.writeVar(mark);
              out.send(0);
            }
          });
    }
    return out.count();
  }
}
