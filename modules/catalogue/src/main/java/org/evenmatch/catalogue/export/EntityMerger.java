package org.evenmatch.catalogue.export;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Merges one task's entities into pages, which are only lent.
 *
 * <p>A member travels as rows under its entity's id. A row's value starts with the member's rank
 * and id, so sorting brings the base first and the others in an order that depends only on the
 * members.
 */
abstract sealed class EntityMerger permits MarcMerger, TableMerger {
  private static final int RANK_BYTES = 2 * Long.BYTES;
  private static final int MEMBERS_PER_CHECK = 1024;
  private static final int PIECE_BYTES = 32 << 10;

  /** About how often a member is in memory while it is merged. */
  private static final int COPIES = 6;

  final MergePlan plan;
  final Set<String> lists = new TreeSet<>();
  final Set<String> lackingOriginals = new TreeSet<>();
  final TaskContext context;
  private final Consumer<ByteWriter> pages;
  private long announced;
  private long members;
  private @Nullable String refusal;

  EntityMerger(TaskContext context, MergePlan plan, Consumer<ByteWriter> pages) {
    this.context = context;
    this.plan = plan;
    this.pages = pages;
    announced = context.memory() / 2;
  }

  /** Gives what merging needs of each row, or null for a row that lacks its original. */
  abstract IntFunction<@Nullable ByteSlice> contents(RecordChunk chunk);

  /** Ranks members before their fullness does. The lowest makes the base. */
  int preference(ByteSlice id, ByteSlice content) {
    return plan.preference(id);
  }

  /** Not negative. The highest makes the base. */
  abstract long fullness(ByteSlice id, ByteSlice content, long changed);

  /** Adds a member to the open record. The first is its base. */
  abstract void add(ByteSlice id, ByteSlice content, long changed);

  /** Why the open record cannot be written on any node, or null. */
  @Nullable String tooLarge(ByteSlice entity) {
    return null;
  }

  /** About the heap that the open record takes, up to the end of its writing. */
  abstract long heapBytes();

  /** Writes and closes the open record. Throws BAD_INPUT if the format cannot hold it. */
  abstract void write(String entity, long changed);

  abstract void writeDeletion(String entity, long changed, @Nullable String successor);

  abstract void endPage();

  /** Gives a member's rows. A sorter holds a row of each spilled run, so none may be large. */
  final void rows(ChosenMember member, ByteSlice id, ByteSlice content, Consumer<KeyedRow> rows) {
    announce((long) COPIES * content.length());
    long preference = preference(id, content);
    long fullness = fullness(id, content, member.changed());
    ByteReader in = content.reader();
    int from = 0;
    do {
      int length = Math.min(PIECE_BYTES, content.length() - from);
      ByteWriter value = new ByteWriter(2 * RANK_BYTES + id.length() + length);
      value.writeLong(Long.reverseBytes(preference));
      value.writeLong(Long.reverseBytes(~fullness));
      id.writeSortable(value);
      value.writeVar(member.changed());
      value.writeInt(Integer.reverseBytes(~(content.length() - from)));
      value.write(in.array(), in.position() + from, length);
      rows.accept(new KeyedRow(member.entity(), ByteSlice.of(value)));
      from += length;
    } while (from < content.length());
  }

  /**
   * Takes all rows of the next member. Each tells how many bytes are left. Returns the entity's
   * time.
   */
  private long addNext(RowCursor rows) {
    long changed;
    ByteSlice id;
    byte[] content = null;
    int left;
    do {
      ByteReader in = Objects.requireNonNull(rows.take()).value().reader();
      in.skip(RANK_BYTES);
      id = ByteSlice.readSortable(in);
      changed = in.readVar();
      left = ~Integer.reverseBytes(in.readInt());
      if (content == null) {
        announce((long) COPIES * left);
        content = new byte[left];
      }
      System.arraycopy(
          in.array(), in.position(), content, content.length - left, Math.min(PIECE_BYTES, left));
    } while (left > PIECE_BYTES);
    add(id, ByteSlice.of(content), changed);
    return changed;
  }

  /** Writes an entity that has only this member. */
  final void writeAlone(ChosenMember member, ByteSlice id, ByteSlice content) {
    if (refusal == null) {
      members++;
      announce((long) COPIES * content.length());
      add(id, content, member.changed());
      writeOrRefuse(member.entity(), member.changed());
    }
  }

  /** Writes the entities of some sorted {@link #rows}. */
  final void writeAll(RowCursor rows) {
    for (KeyedRow first; refusal == null && (first = rows.peek()) != null; ) {
      long changed = ChosenMember.NO_TIME;
      while (rows.isAt(first)) {
        changed = addNext(rows);
        refusal = tooLarge(first.key());
        if (refusal != null) {
          return;
        }
        reserve();
      }
      writeOrRefuse(first.key(), changed);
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
      pages.accept(page);
      page.truncate(0);
    }
  }

  private void reserve() {
    if (++members % MEMBERS_PER_CHECK == 0) {
      context.progress(0);
    }
    announce(heapBytes());
  }

  private void announce(long bytes) {
    if (bytes > announced) {
      announced = bytes * 5 / 4;
      context.needs(announced + context.memory() / 2);
    }
  }

  private void writeOrRefuse(ByteSlice entity, long changed) {
    try {
      write(entity.toString(), changed);
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      refusal = failure.getMessage();
    }
  }
}
