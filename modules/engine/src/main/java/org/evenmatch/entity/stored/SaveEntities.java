package org.evenmatch.entity.stored;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.entity.component.ComponentResolver;
import org.evenmatch.entity.component.StarLink;
import org.evenmatch.entity.component.StarLinkTable;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.stored.EntityFile.Listing;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Stores the records of one home with their entities.
 *
 * @param splitInputs so many more inputs hold the entities in components that the rules have split
 */
public record SaveEntities(ComponentResolver resolve, int splitInputs, int pages)
    implements Work<SaveEntities.Counts> {
  /**
   * What some parts hold, or by how much that has changed.
   *
   * @param split the records of split components
   * @param patched the dead and the added rows in patches
   */
  public record Counts(long records, long entities, long split, long patched) {
    /** Adds up the parts' counts, which must come to the snapshot's records. */
    public Counts plus(List<Counts> parts, long expected) {
      Counts sum = this;
      for (Counts more : parts) {
        sum =
            new Counts(
                sum.records + more.records,
                sum.entities + more.entities,
                sum.split + more.split,
                sum.patched + more.patched);
      }
      if (sum.records != expected) {
        throw new Failure(
            Failure.Kind.INTERNAL,
            "the entities hold " + sum.records + " of " + expected + " records");
      }
      return sum;
    }
  }

  @Override
  public Counts run(TaskContext context) {
    EntityFile.Writer file = new EntityFile.Writer(pages);
    forEachRow(context, file);
    return file.save(context.sink());
  }

  /** How many of its task's inputs this reads. */
  int inputs() {
    return resolve.inputs() + splitInputs;
  }

  public void forEachRow(TaskContext context, EntityFile.Rows rows) {
    StarLinkTable splits = new StarLinkTable();
    for (int input = resolve.inputs(); input < inputs(); input++) {
      splits.addAll(context.input(input), resolve.home());
    }
    StarLink known = new StarLink();
    resolve.run(
        context,
        (row, component) -> {
          if (component != null && splitInputs > 0 && splits.find(row.id, row.id.hash(), known)) {
            rows.add(Listing.ENTITIES, row.id, known.least);
            rows.add(Listing.SPLIT, row.id, component);
            if (row.source != RecordView.NO_SOURCE) {
              rows.add(Listing.SPLIT_WITH_SOURCE, row.id, component);
            }
          } else {
            rows.add(Listing.ENTITIES, row.id, component == null ? row.id : component);
          }
        });
  }
}
