package org.evenmatch.catalogue.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.merge.MarcMember;
import org.evenmatch.catalogue.merge.MergedMarc;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.format.marc.MarcOriginal;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Stores {@link MergedMarc} records as the bytes of their file. A page may end in a record. */
final class MarcMerger extends EntityMerger {
  private static final String OCLC = "oclc";

  static final List<String> FIELDS = List.of(FieldNames.ORIGINAL, OCLC);

  /** A field's objects, its entry in a set, and its places in the lists that order it. */
  private static final int HEAP_BYTES_PER_FIELD = 160;

  private final MarcFormat form;
  private final ByteWriter page = new ByteWriter();
  private @Nullable MergedMarc open;

  MarcMerger(TaskContext context, MergePlan plan, MarcFormat form, Consumer<ByteSlice> frames) {
    super(context, plan, frames);
    this.form = form;
  }

  @Override
  IntFunction<@Nullable ByteSlice> contents(RecordChunk chunk) {
    Column oclc = chunk.field(OCLC);
    return row -> {
      byte[] original = chunk.originals().get(row);
      if (original == null) {
        lackingOriginals.add(
            Objects.requireNonNullElse(plan.sourceOf(ByteSlice.of(chunk.ids(), row)), ""));
        return null;
      }
      ByteWriter content = new ByteWriter(original.length + 48);
      content.writeSized(original, 0, original.length);
      for (int value = oclc.rowStarts()[row]; value < oclc.rowStarts()[row + 1]; value++) {
        ByteSlice.of(oclc, value).write(content);
      }
      return ByteSlice.of(content);
    };
  }

  private MarcMember member(ByteSlice id, ByteSlice content) {
    ByteReader in = content.reader();
    WholeRecord original = MarcOriginal.read(in.readSized());
    List<String> oclc = new ArrayList<>();
    while (in.hasMore()) {
      oclc.add(ByteSlice.read(in).toString());
    }
    return new MarcMember(id.toString(), plan.sourceOf(id), original, oclc);
  }

  @Override
  long fullness(ByteSlice id, ByteSlice content) {
    return member(id, content).fullness();
  }

  @Override
  void add(ByteSlice id, ByteSlice content) {
    if (open == null) {
      open = new MergedMarc(member(id, content));
    } else {
      open.add(member(id, content));
    }
  }

  @Override
  long bytes() {
    return Objects.requireNonNull(open).bytes();
  }

  @Override
  long heapBytes() {
    return 2 * bytes() + HEAP_BYTES_PER_FIELD * Objects.requireNonNull(open).fields();
  }

  @Override
  void write(String entity) {
    WholeRecord record = Objects.requireNonNull(open).record(plan.dataset(), entity);
    open = null;
    write(record, entity);
  }

  private void write(WholeRecord record, String entity) {
    form.write(record, "entity " + entity, page, this::endFullPage);
    endFullPage();
  }

  @Override
  void writeDeletion(String entity, @Nullable String successor) {
    write(MergedMarc.deletion(plan.dataset(), entity, successor), entity);
  }

  private void endFullPage() {
    if (page.size() >= MergedPages.PAGE_BYTES) {
      endPage();
    }
  }

  @Override
  void endPage() {
    addPage(page);
  }
}
