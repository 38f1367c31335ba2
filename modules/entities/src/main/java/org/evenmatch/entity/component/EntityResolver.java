package org.evenmatch.entity.component;

import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Gives the records of one home with the entities that matches, rules and moves make.
 *
 * @param splitInputs so many inputs after those of {@code components} hold the entities in split
 *     components
 */
public record EntityResolver(ComponentResolver components, int splitInputs) {
  /** Of each split, a home gets links to entities, and then their borders. */
  public static final int PARTITIONS_EACH = 2;

  public static int linksOf(int home) {
    return PARTITIONS_EACH * home;
  }

  /** Takes a record with its entity's least id, and with its component's if that was split. */
  public interface Visitor {
    void accept(RecordView row, IdView entity, @Nullable IdView splitComponent);
  }

  public void run(TaskContext context, Visitor visitor) {
    StarLinkTable splits = new StarLinkTable();
    for (int input = 0; input < splitInputs; input++) {
      splits.addAll(context.input(components.inputs() + input), linksOf(components.home()));
    }
    StarLink known = new StarLink();
    components.run(
        context,
        (row, component) -> {
          if (component != null && splitInputs > 0 && splits.find(row.id, row.id.hash(), known)) {
            visitor.accept(row, known.least, component);
          } else {
            visitor.accept(row, component == null ? row.id : component, null);
          }
        });
  }
}
