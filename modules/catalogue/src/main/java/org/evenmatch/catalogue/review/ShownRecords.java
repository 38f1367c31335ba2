package org.evenmatch.catalogue.review;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.format.marc.MarcOriginal;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Reads a few published records as they were loaded, in an answer of bounded size. */
public final class ShownRecords {
  public static final int MOST_RECORDS = 100;

  /** The records of one answer have equal shares of so many characters. */
  private static final int MOST_CHARACTERS = 2_000_000;

  /** What a text costs beside its characters. */
  private static final int TEXT_COST = 8;

  /**
   * One record.
   *
   * @param marc null unless it was asked for and the record has an original
   * @param cut whether the record was too long to give whole
   */
  public record Shown(
      String id,
      String entityId,
      Map<String, List<String>> fields,
      @Nullable List<Line> marc,
      boolean cut) {}

  /**
   * A MARC field. The leader, whose tag is LDR, and control fields have a text and no subfields.
   */
  public record Line(
      String tag, String indicators, String text, List<WholeField.Subfield> subfields) {}

  private int room;
  private boolean cut;

  private ShownRecords() {}

  /** The records in the order of their ids, without those that the publication lacks. */
  public static List<Shown> read(PublishedRecords published, List<String> ids, boolean originals) {
    if (ids.isEmpty() || ids.size() > MOST_RECORDS) {
      throw Failure.badInput("give 1 to " + MOST_RECORDS + " record ids");
    }
    Future<Map<String, LastingId>> entities =
        Parallel.start(() -> published.entities().entitiesOf(published.holders(), ids));
    Snapshot batches = published.batches().around(ids);
    Set<String> fields = new HashSet<>(batches.fields());
    if (originals) {
      fields.add(FieldNames.ORIGINAL);
    }
    Map<String, Shown> found = new HashMap<>();
    RecordLookup.visit(
        published.holders(),
        batches,
        ids,
        fields,
        record -> {
          String id = record.ids().text(0);
          String entity = PublishedRecords.required(id, Waits.result(entities).get(id));
          found.put(id, show(record, entity, MOST_CHARACTERS / ids.size()));
          return true;
        });
    return ids.stream().distinct().flatMap(id -> Stream.ofNullable(found.get(id))).toList();
  }

  static Shown show(RecordChunk record, String entity, int characters) {
    byte[] original = record.originals().get(0);
    // Each field has a share, so that one long note cannot crowd out the title.
    int share = characters / 2 / Math.max(1, record.fields().size());
    Map<String, List<String>> fields = new TreeMap<>();
    ShownRecords texts = new ShownRecords();
    new TreeMap<>(record.fields())
        .forEach(
            (name, column) -> {
              texts.room += share;
              if (column.count(0) > 0) {
                fields.put(name, texts.each(column.texts(0), texts::fit));
              }
            });
    texts.room += characters / 2;
    List<Line> marc = original == null ? null : texts.lines(MarcOriginal.read(original));
    return new Shown(record.ids().text(0), entity, fields, marc, texts.cut);
  }

  private List<Line> lines(WholeRecord record) {
    List<Line> lines = each(record.fields(), this::line);
    lines.addFirst(new Line("LDR", "", record.leader(), List.of()));
    return lines;
  }

  private Line line(WholeField field) {
    return field.isControl()
        ? new Line(fit(field.tag()), "", fit(field.text()), List.of())
        : new Line(
            fit(field.tag()),
            fit(field.indicators()),
            "",
            each(
                field.subfields(), part -> new WholeField.Subfield(part.code(), fit(part.text()))));
  }

  private <T, R> List<R> each(List<T> items, Function<T, R> shown) {
    List<R> taken = new ArrayList<>();
    for (int at = 0; at < items.size() && room > 0; at++) {
      taken.add(shown.apply(items.get(at)));
    }
    cut |= taken.size() < items.size();
    return taken;
  }

  private String fit(String text) {
    int most = Math.max(0, room);
    int length = text.codePointCount(0, text.length());
    room -= Math.min(most, length) + TEXT_COST;
    cut |= length > most;
    return length > most ? text.substring(0, text.offsetByCodePoints(0, most)) : text;
  }
}
