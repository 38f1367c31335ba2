package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Sends each record of a home that has a match to the owner of its component. */
record SendMembers(ComponentResolver resolve, Homes homes) implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(homes.count()));
    resolve.run(
        context,
        (row, component) -> {
          if (component != null) {
            row.write(out.bytes);
            component.writeAfter(row.id, out.bytes);
            out.send(homes.of(component));
          }
        });
    return out.count();
  }
}
