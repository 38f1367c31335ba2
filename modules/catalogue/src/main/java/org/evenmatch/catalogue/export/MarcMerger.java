package org.evenmatch.catalogue.export;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.merge.Holders;
import org.evenmatch.catalogue.merge.MarcMember;
import org.evenmatch.catalogue.merge.MergedMarc;
import org.evenmatch.catalogue.merge.Overflow;
import org.evenmatch.format.marc.MarcOriginal;
import org.evenmatch.format.whole.FittedFields;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.SchemaFields;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.RowSorter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Stores {@link MergedMarc} records as the bytes of their file. A page may end in a record. */
final class MarcMerger extends EntityMerger {
  private static final String OCLC = "oclc";

  private static final String TITLE = "title";

  private final MarcFormat form;
  private final ByteWriter page = new ByteWriter();
  private @Nullable MergedMarc open;

  MarcMerger(TaskContext context, MergePlan plan, MarcFormat form, Consumer<ByteWriter> pages) {
    super(context, plan, pages);
    this.form = form;
  }

  /** The fields to read. */
  static List<String> fields(MarcOptions options) {
    return options.adapt()
        ? List.of(FieldNames.ORIGINAL, OCLC, TITLE)
        : List.of(FieldNames.ORIGINAL, OCLC);
  }

  /** The original and the OCLC numbers, or else an empty original and the title. */
  @Override
  IntFunction<@Nullable ByteSlice> contents(RecordChunk chunk) {
    Column oclc = chunk.field(OCLC);
    Column title = chunk.field(TITLE);
    return row -> {
      byte[] original = chunk.originals().get(row);
      Column values = original == null ? title : oclc;
      if (original == null) {
        String source =
            Objects.requireNonNullElse(plan.sourceOf(ByteSlice.of(chunk.ids(), row)), "");
        if (!plan.mayBeBrief().contains(source)) {
          lackingOriginals.add(source);
          return null;
        }
        original = new byte[0];
      }
      ByteWriter content = new ByteWriter(original.length + 48);
      content.writeSized(original, 0, original.length);
      for (int value = values.rowStarts()[row]; value < values.rowStarts()[row + 1]; value++) {
        ByteSlice.of(values, value).write(content);
      }
      return ByteSlice.of(content);
    };
  }

  /** The member as the reader may see it, or for a null reader as it is. */
  private MarcMember member(
      ByteSlice id, ByteSlice content, long changed, @Nullable String reader) {
    ByteReader in = content.reader();
    byte[] stored = in.readSized();
    List<String> values = new ArrayList<>();
    while (in.hasMore()) {
      values.add(ByteSlice.read(in).toString());
    }
    // A source that comes or goes must not change the holder of a record that stays as it was.
    String prefix = id.before(':').toString();
    String source = plan.wasSource(prefix, changed) ? prefix : null;
    if (stored.length == 0) {
      WholeRecord brief = MarcMember.brief(String.join(" ; ", values));
      return new MarcMember(id.toString(), source, brief, List.of());
    }
    MarcMember member =
        Holders.withoutCopied(
            new MarcMember(id.toString(), source, MarcOriginal.read(stored), values),
            plan.dataset(),
            name -> plan.wasSource(name, changed));
    return reader == null || reader.equals(plan.sourceOf(id)) ? member : member.asPublic();
  }

  /** A brief record is the base only if there is no other. */
  @Override
  int preference(ByteSlice id, ByteSlice content) {
    boolean brief = content.reader().readVar() == 0;
    return super.preference(id, content) + (brief ? plan.prefer().size() + 1 : 0);
  }

  @Override
  long fullness(ByteSlice id, ByteSlice content, long changed) {
    return member(id, content, changed, null).fullness();
  }

  @Override
  void add(ByteSlice id, ByteSlice content, long changed) {
    MarcMember member = member(id, content, changed, plan.marc().library());
    if (open == null) {
      open =
          new MergedMarc(
              plan.dataset(),
              member,
              form,
              () -> new Overflow(new RowSorter(context), this::adapted));
    } else {
      open.add(member);
    }
  }

  @Override
  long heapBytes() {
    return Objects.requireNonNull(open).heapBytes();
  }

  @Override
  void write(String entity, long changed) {
    WholeRecord record = Objects.requireNonNull(open).record(entity, instant(changed));
    try (Overflow rest = open.overflow()) {
      open = null;
      write(record, rest == null ? Collections.emptyIterator() : rest.fields(), entity);
    }
  }

  private void write(WholeRecord record, Iterator<WholeField> more, String entity) {
    List<WholeField> fields = new ArrayList<>(record.fields().size());
    record.fields().forEach(field -> fields.addAll(adapted(field)));
    if (form == MarcFormat.MARCXML) {
      fields.sort(Comparator.comparing(field -> !field.isControl()));
    }
    form.write(
        new WholeRecord(record.leader(), fields),
        more,
        "entity " + entity,
        page,
        this::endFullPage);
    endFullPage();
  }

  @Override
  void writeDeletion(String entity, long changed, @Nullable String successor) {
    write(
        MergedMarc.deletion(plan.dataset(), entity, instant(changed), successor),
        Collections.emptyIterator(),
        entity);
  }

  private static @Nullable Instant instant(long changed) {
    return changed == ChosenMember.NO_TIME ? null : Instant.ofEpochMilli(changed);
  }

  private List<WholeField> adapted(WholeField field) {
    return switch (form) {
      case MARC -> plan.marc().adapt() ? FittedFields.of(field) : List.of(field);
      case MARCXML -> SchemaFields.of(field);
    };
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
