package org.evenmatch.entity.stored;

import java.util.List;
import org.evenmatch.entity.component.EntityResolver;
import org.evenmatch.entity.join.JoinedNames;
import org.evenmatch.entity.split.SplitOutput;
import org.evenmatch.files.FileRef;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the rows of one home's records and of their entities.
 *
 * @param joined the files of the {@link JoinedNames}
 */
public record SendEntityRows(
    EntityResolver resolve, List<FileRef> joined, Neighbours neighbours, int shards)
    implements Work<Long> {
  /** What is stored of the matches between entities. */
  public enum Neighbours {
    NONE,
    LISTED,

    /** Every split component is {@link EntityRows.Link#BOUND} too. */
    BOUND
  }

  @Override
  public Long run(TaskContext context) {
    EntityRowSender out = new EntityRowSender(context, shards);
    JoinedNames names = JoinedNames.open(context, joined);
    resolve.run(
        context,
        names.applyTo(
            (row, entity, component) -> {
              ByteSlice id = row.id.copy();
              boolean first = entity.same(row.id);
              out.toRecords(EntityRows.record(id, first ? id : entity.copy()));
              if (!first) {
                out.toEntities(EntityRows.Link.MEMBER.row(entity.copy(), id));
              } else if (component != null && neighbours == Neighbours.BOUND) {
                link(EntityRows.Link.BOUND, id, component.copy(), out);
              }
            }));
    if (neighbours != Neighbours.NONE) {
      for (int input = 0; input < resolve.splitInputs(); input++) {
        SplitOutput.readBorders(
            context.input(resolve.components().inputs() + input),
            resolve.components().home(),
            (one, other, bound) ->
                link(
                    bound ? EntityRows.Link.BOUND : EntityRows.Link.NEIGHBOUR,
                    names.ofEntity(one).copy(),
                    names.ofEntity(other).copy(),
                    out));
      }
    }
    return out.sent();
  }

  private static void link(
      EntityRows.Link link, ByteSlice one, ByteSlice other, EntityRowSender out) {
    if (!one.equals(other)) {
      out.toEntities(link.row(one, other));
      out.toEntities(link.row(other, one));
    }
  }
}
