package org.evenmatch.entity;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores the records of one home with their entities.
 *
 * @param splitInputs so many more inputs hold the entities in components that the rules have split
 */
record SaveEntities(ComponentResolver resolve, int splitInputs, int pages)
    implements Work<SaveEntities.Counts> {
  /** {@code split} counts the records of split components. */
  record Counts(long records, long entities, long split) {}

  @Override
  public Counts run(TaskContext context) {
    StarLinkTable splits = new StarLinkTable();
    for (int input = 0; input < splitInputs; input++) {
      splits.addAll(context.input(resolve.inputs() + input), resolve.home());
    }
    boolean split = splitInputs > 0;
    EntityFile.Writer file = new EntityFile.Writer(pages, split);
    StarLink known = new StarLink();
    resolve.run(
        context,
        (row, component) -> {
          if (component != null && split && splits.find(row.id, row.id.hash(), known)) {
            file.addSplit(row.id, known.least, component, row.source != RecordView.NO_SOURCE);
          } else {
            file.add(row.id, component == null ? row.id : component);
          }
        });
    return file.save(context.sink());
  }
}
