package org.evenmatch.entity.stored;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;

/**
 * Goes from some stored entities to the rest of their components, ring by ring. It numbers the
 * entities as it reaches them, and holds only their ids.
 */
public final class ComponentWalk {
  private static final int AT_ONCE = 16_384;

  /** Takes each row of a visited entity. */
  public interface Visitor {
    /** {@code neighbour} is the number of the entity that the row names, or -1 for a member. */
    void accept(int entity, KeyedRow row, int neighbour);
  }

  private final FileSource files;
  private final EntityTables tables;
  private final Dictionary ids = new Dictionary(64);
  private int visited;

  public ComponentWalk(FileSource files, EntityTables tables) {
    this.files = files;
    this.tables = tables;
  }

  /** An entity's number. A new one is visited after all others. */
  public int reach(ByteSlice entity) {
    return IdView.of(entity).addTo(ids);
  }

  public boolean hasReached(ByteSlice entity) {
    return IdView.of(entity).findIn(ids) >= 0;
  }

  public ByteSlice id(int entity) {
    return new IdView().set(ids, entity).copy();
  }

  /** The number of reached entities. */
  public int size() {
    return ids.size();
  }

  public long heapBytes() {
    return ids.heapBytes();
  }

  /** Visits the wanted ones of the next reached entities. Returns false if none was left. */
  public boolean step(IntPredicate wanted, Visitor visitor) {
    int first = visited;
    visited = Math.min(size(), first + AT_ONCE);
    RowCursor rows =
        tables.findEntities(
            files, IntStream.range(first, visited).filter(wanted).mapToObj(this::id).toList());
    for (KeyedRow key; (key = rows.peek()) != null; ) {
      int entity = reach(key.key());
      rows.forEachAt(
          key,
          row ->
              visitor.accept(
                  entity,
                  row,
                  EntityRows.Link.of(row) == EntityRows.Link.MEMBER
                      ? -1
                      : reach(EntityRows.named(row))));
    }
    return visited > first;
  }

  /** Gives the members of all reached entities, always in the same order. */
  public void forEachMember(Consumer<ByteSlice> members) {
    for (int first = 0; first < size(); first += AT_ONCE) {
      List<ByteSlice> some =
          IntStream.range(first, Math.min(size(), first + AT_ONCE)).mapToObj(this::id).toList();
      some.forEach(members);
      tables.findEntities(files, some).stream()
          .filter(row -> EntityRows.Link.of(row) == EntityRows.Link.MEMBER)
          .forEach(row -> members.accept(EntityRows.named(row)));
    }
  }
}
