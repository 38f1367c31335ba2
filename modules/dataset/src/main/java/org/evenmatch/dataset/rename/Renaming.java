package org.evenmatch.dataset.rename;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A stored table of old and new ids, all of whose rows apply at once. Once a load has applied it,
 * no id is in a column twice.
 *
 * @param source the one that all its ids belong to, if it has one
 * @param pairs segments whose ids are the old ones, and whose field {@code new} has the new ones
 * @param reversed whether it counts backwards, as after an undo
 */
public record Renaming(@Nullable String source, List<Segment> pairs, boolean reversed)
    implements FileList {
  private static final String NEW = "new";

  public Renaming inverse() {
    return new Renaming(source, pairs, !reversed);
  }

  public long rows() {
    return pairs.stream().mapToLong(Segment::rows).sum();
  }

  public List<Part> storedParts() {
    return pairs.stream().map(Segment::part).toList();
  }

  /** The same table, with its files replaced by copies. */
  public Renaming withFiles(Function<FileRef, FileRef> copy) {
    return new Renaming(
        source,
        pairs.stream().map(each -> each.at(new Part(copy.apply(each.file()), null))).toList(),
        reversed);
  }

  /** Whether it may name the same ids as another. */
  public boolean meets(Renaming other) {
    return source == null || other.source == null || source.equals(other.source);
  }

  /** The table, cut into parts that one task each can read. */
  public List<Renaming> parts() {
    return pairs.stream().map(each -> new Renaming(source, List.of(each), reversed)).toList();
  }

  /** Gives each old id with its new one. */
  public void forEach(FileSource files, BiConsumer<String, String> ids) {
    for (Segment segment : pairs) {
      Waits.checkInterrupt();
      RecordChunk chunk = segment.read(files, NEW::equals);
      Column from = reversed ? chunk.field(NEW) : chunk.ids();
      Column to = reversed ? chunk.ids() : chunk.field(NEW);
      for (int row = 0; row < chunk.rows(); row++) {
        ids.accept(from.text(row), to.text(row));
      }
    }
  }

  /** What some renamings in turn make of some ids. Those that end as they began are left out. */
  public static Map<String, String> follow(
      List<Renaming> steps, Collection<String> ids, FileSource files) {
    Map<String, String> now = new TreeMap<>();
    ids.forEach(id -> now.put(id, id));
    for (Renaming step : ids.isEmpty() ? List.<Renaming>of() : steps) {
      Map<String, String> next = new HashMap<>();
      now.values().forEach(id -> next.put(id, id));
      step.forEach(files, next::replace);
      now.replaceAll((_, id) -> Objects.requireNonNull(next.get(id)));
    }
    now.entrySet().removeIf(each -> each.getKey().equals(each.getValue()));
    return now;
  }

  /** Stores a table row by row, in bounded memory. */
  public static final class Writer implements BiConsumer<String, String> {
    private final FileSink sink;
    private final List<Segment> pairs = new ArrayList<>();
    private final ColumnBuilder olds = new ColumnBuilder();
    private final ColumnBuilder news = new ColumnBuilder();

    public Writer(FileSink sink) {
      this.sink = sink;
    }

    @Override
    public void accept(String oldId, String newId) {
      olds.add(oldId);
      olds.endRow();
      news.add(newId);
      news.endRow();
      if (olds.rows() == RecordChunk.MAX_ROWS
          || olds.byteSize() + news.byteSize() > RecordChunk.TARGET_BYTES) {
        flush();
      }
    }

    public Renaming finish(@Nullable String source) {
      if (olds.rows() > 0) {
        flush();
      }
      return new Renaming(source, List.copyOf(pairs), false);
    }

    private void flush() {
      pairs.add(
          Segment.write(
              new RecordChunk(olds.build(), Map.of(NEW, news.build()), new BitSet()), sink));
      olds.clear();
      news.clear();
    }
  }
}
