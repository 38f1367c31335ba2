package org.evenmatch.entity.join;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.EntityResolver;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The new ids of joined entities. Their components become one too, which counts as split if any of
 * them was.
 */
public final class JoinedNames {
  private static final int ENTITY = 0;
  private static final int COMPONENT = 1;
  private static final int FILE_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 32;

  private final Dictionary ids = new Dictionary(1024);
  private final Int2IntOpenHashMap entities = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap splitComponents = new Int2IntOpenHashMap();

  /** Stores rows of a kind, an old id and a new one. They last only as long as their run. */
  static final class Writer {
    private final FileSink sink;
    private ByteWriter rows = new ByteWriter();

    Writer(FileSink sink) {
      this.sink = sink;
    }

    void entity(IdView old, IdView joined) {
      add(ENTITY, old, joined);
    }

    void component(IdView old, IdView joined) {
      add(COMPONENT, old, joined);
    }

    void finish() {
      if (rows.size() > 0) {
        sink.save(rows);
        rows = new ByteWriter();
      }
    }

    private void add(int kind, IdView old, IdView joined) {
      rows.writeByte(kind);
      old.write(rows);
      joined.write(rows);
      if (rows.size() >= FILE_BYTES) {
        finish();
      }
    }
  }

  private JoinedNames(FileSource source, List<FileRef> files) {
    IdView id = new IdView();
    for (FileRef file : files) {
      for (ByteReader in = new ByteReader(source.read(file)); in.hasMore(); ) {
        Int2IntOpenHashMap names = in.readByte() == ENTITY ? entities : splitComponents;
        names.put(id.read(in).addTo(ids), id.read(in).addTo(ids));
      }
    }
  }

  /** The names in these files, which a worker's tasks share. */
  public static JoinedNames open(TaskContext context, List<FileRef> files) {
    if (files.isEmpty()) {
      return new JoinedNames(context.files(), files);
    }
    return context.cached(
        files.getFirst().name(),
        JoinedNames.class,
        () -> new JoinedNames(context.files(), files),
        each -> each.ids.heapBytes() + (long) ENTRY_BYTES * each.ids.size());
  }

  public IdView ofEntity(IdView entity) {
    return Objects.requireNonNullElse(find(entities, entity.findIn(ids), new IdView()), entity);
  }

  /** Gives a visitor the entities under these names. */
  public EntityResolver.Visitor applyTo(EntityResolver.Visitor visitor) {
    if (ids.size() == 0) {
      return visitor;
    }
    IdView newEntity = new IdView();
    IdView newComponent = new IdView();
    return (row, entity, split) -> {
      int number = entity.findIn(ids);
      IdView joined = find(entities, number, newEntity);
      IdView component =
          find(splitComponents, split == null ? number : split.findIn(ids), newComponent);
      visitor.accept(row, joined == null ? entity : joined, component == null ? split : component);
    };
  }

  private @Nullable IdView find(Int2IntOpenHashMap names, int old, IdView view) {
    return old >= 0 && names.containsKey(old) ? view.set(ids, names.get(old)) : null;
  }
}
