package org.evenmatch.entity.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** The distinct ids of a task's {@link Touched} input. */
final class TouchedIds {
  private static final int AT_ONCE = 65_536;

  private final Dictionary ids = new Dictionary(64);

  /** Takes an id, and its stored entity if it has one. */
  interface Visitor {
    void accept(ByteSlice id, @Nullable ByteSlice entity);
  }

  /** Reads so many partitions, from the first on. */
  TouchedIds(TaskContext context, int first, int count, Budget budget) {
    for (int partition = first; partition < first + count; partition++) {
      Touched.forEach(
          context.input(0),
          partition,
          group -> {
            group.ids().forEach(id -> IdView.of(id).addTo(ids));
            budget.holdAtLeast(2 * ids.heapBytes());
          });
    }
  }

  private int size() {
    return ids.size();
  }

  long heapBytes() {
    return ids.heapBytes();
  }

  void forEach(FileSource files, EntityTables tables, Visitor visitor) {
    IdView view = new IdView();
    for (int first = 0; first < size(); first += AT_ONCE) {
      List<ByteSlice> some =
          IntStream.range(first, Math.min(size(), first + AT_ONCE))
              .mapToObj(number -> view.set(ids, number).copy())
              .toList();
      Map<ByteSlice, ByteSlice> entities = new HashMap<>();
      tables.findRecords(files, some, entities::put);
      some.forEach(id -> visitor.accept(id, entities.get(id)));
    }
  }
}
