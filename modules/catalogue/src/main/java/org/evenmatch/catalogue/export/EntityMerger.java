package org.evenmatch.catalogue.export;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Merges one task's entities into the frames of {@link MergedPages}.
 *
 * <p>A member travels as a row under its entity's id. The row's value starts with the member's rank
 * and id, so sorting brings the base first and the others in an order that depends only on the
 * members.
 */
abstract sealed class EntityMerger permits MarcMerger, TableMerger {
  private static final int RANK_BYTES = 2 * Long.BYTES;
  private static final int MEMBERS_PER_CHECK = 1024;

  final MergePlan plan;
  final Set<String> lists = new TreeSet<>();
  final Set<String> lackingOriginals = new TreeSet<>();
  final TaskContext context;
  private final Consumer<ByteSlice> frames;
  private long announced;
  private long members;
  private @Nullable String refusal;

  EntityMerger(TaskContext context, MergePlan plan, Consumer<ByteSlice> frames) {
    this.context = context;
    this.plan = plan;
    this.frames = frames;
    announced = context.memory() / 2;
  }

  /** Gives what merging needs of each row, or null for a row that lacks its original. */
  abstract IntFunction<@Nullable ByteSlice> contents(RecordChunk chunk);

  /** Ranks members before their fullness does. The lowest makes the base. */
  int preference(ByteSlice id, ByteSlice content) {
    return plan.preference(id);
  }

  /** Not negative. The highest makes the base. */
  abstract long fullness(ByteSlice id, ByteSlice content);

  /** Adds a member to the open record. The first is its base. */
  abstract void add(ByteSlice id, ByteSlice content);

  /** Why the open record cannot be written, or null if it can. */
  @Nullable String tooLarge(ByteSlice entity) {
    return null;
  }

  /** About the heap that the open record takes, up to the end of its writing. */
  abstract long heapBytes();

  /** Writes and closes the open record. Throws BAD_INPUT if the format cannot hold it. */
  abstract void write(String entity);

  abstract void writeDeletion(String entity, @Nullable String successor);

  abstract void endPage();

  final KeyedRow row(ByteSlice entity, ByteSlice id, ByteSlice content) {
    ByteWriter value = new ByteWriter(2 * RANK_BYTES + id.length() + content.length());
    value.writeLong(Long.reverseBytes(preference(id, content)));
    value.writeLong(Long.reverseBytes(~fullness(id, content)));
    id.writeSortable(value);
    content.write(value);
    return new KeyedRow(entity, ByteSlice.of(value));
  }

  /** Writes an entity that has only this member. */
  final void writeAlone(ByteSlice entity, ByteSlice id, ByteSlice content) {
    if (refusal == null) {
      members++;
      add(id, content);
      writeOrRefuse(entity);
    }
  }

  /** Writes the entities of some sorted {@link #row rows}. */
  final void writeAll(RowCursor rows) {
    for (KeyedRow first; refusal == null && (first = rows.peek()) != null; ) {
      for (KeyedRow row; (row = rows.takeAt(first)) != null; ) {
        ByteReader in = row.value().reader();
        in.skip(RANK_BYTES);
        add(ByteSlice.readSortable(in), ByteSlice.read(in));
        refusal = tooLarge(first.key());
        if (refusal != null) {
          return;
        }
        reserve();
      }
      writeOrRefuse(first.key());
    }
  }

  final MergeSummary finish() {
    endPage();
    return new MergeSummary(members, lists, lackingOriginals, refusal);
  }

  /** Takes a page's bytes, and empties it. */
  final void addPage(ByteWriter page) {
    if (page.size() > 0) {
      context.progress(0);
      frames.accept(ByteSlice.of(Compression.compress(page)));
      page.truncate(0);
    }
  }

  private void reserve() {
    if (++members % MEMBERS_PER_CHECK == 0) {
      context.progress(0);
    }
    if (heapBytes() > announced) {
      announced = heapBytes() * 5 / 4;
      context.needs(announced + context.memory() / 2);
    }
  }

  private void writeOrRefuse(ByteSlice entity) {
    try {
      write(entity.toString());
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      refusal = failure.getMessage();
    }
  }
}
