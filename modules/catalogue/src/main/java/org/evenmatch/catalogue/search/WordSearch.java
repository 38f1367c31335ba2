package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.index.SearchedFields;
import org.evenmatch.catalogue.index.WordTerms;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.format.output.FieldColumn;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.WordQuery;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Finds the published records whose fields have some words, in the order of their storage. */
public final class WordSearch {
  private static final List<String> ID_COLUMNS = List.of("id", "entity_id");
  private static final int MOST_TERMS = 100;
  private static final int CHECKED_AT_ONCE = 2048;

  /** What a field must have. A null field stands for the record's id. */
  record Term(@Nullable String field, WordQuery query) {
    boolean reads(String name) {
      return field != null && SearchedFields.of(field).contains(name);
    }

    IntPredicate rowsOf(RecordChunk chunk) {
      return query.rowsOf(
          field,
          field == null
              ? List.of(chunk.ids())
              : SearchedFields.of(field).stream().map(chunk::field).toList());
    }
  }

  private final PublishedRecords published;
  private final List<String> fields;
  private final List<SegmentSearch> searches = new ArrayList<>();
  private final long limit;

  /**
   * Checks a search.
   *
   * @param terms each as FIELD=TEXT
   * @param isbn one that the field {@code isbn} must have, in any spelling
   * @param after the id of the record after which to start
   */
  public WordSearch(
      PublishedRecords published,
      List<String> terms,
      @Nullable String isbn,
      @Nullable String after,
      long limit) {
    this.published = published;
    this.limit = limit;
    fields = published.fields(published.snapshot().fields());
    if ((terms.isEmpty() && isbn == null) || terms.size() > MOST_TERMS) {
      throw Failure.badInput("give 1 to " + MOST_TERMS + " terms, each as FIELD=TEXT");
    }
    List<Term> parsed = new ArrayList<>(terms.stream().map(this::parse).toList());
    if (isbn != null) {
      parsed.add(new Term(fieldNamed("isbn"), WordQuery.ofIsbn(isbn)));
    }
    Map<String, IntSet> start =
        after == null
            ? Map.of()
            : RecordLookup.liveRows(published.holders(), published.snapshot(), List.of(after));
    if (after != null && start.isEmpty()) {
      throw Failure.notFound("the publication has no record " + after + " to go on after");
    }
    Predicate<Segment> promising =
        published
            .rules()
            .index(published.holders().cache())
            .segmentsWithAll(
                parsed.stream()
                    .flatMap(term -> WordTerms.clausesOf(term.field(), term.query()).stream())
                    .toList(),
                published.holders());
    for (Segment segment : published.segments()) {
      IntSet last = start.get(RowReader.nameOf(segment));
      if (last != null) {
        searches.clear();
      }
      if (promising.test(segment)) {
        searches.add(
            new SegmentSearch.WithWords(
                segment, fields, parsed, last == null ? 0 : last.iterator().nextInt() + 1));
      }
    }
  }

  private Term parse(String term) {
    int equals = term.indexOf('=');
    if (equals < 1) {
      throw Failure.badInput(
          "'" + term + "' is not FIELD=TEXT; put quotes around a text of several words");
    }
    String field = fieldNamed(FieldNames.canonical(term.substring(0, equals)));
    return new Term(field, WordQuery.of(field, term.substring(equals + 1)));
  }

  /** The field of a column of the answer, or null for the id. */
  private @Nullable String fieldNamed(String name) {
    int heading =
        FieldColumn.after(ID_COLUMNS, fields, Set.of()).indexOf(new FieldColumn(name, false));
    String field = heading < 0 ? name : fields.get(heading);
    if (!fields.contains(field) && !field.equals(JobSpec.ID)) {
      throw Failure.badInput(
          "the published records have no field '"
              + field
              + "'; they have "
              + String.join(", ", fields));
    }
    return name.equals(JobSpec.ID) ? null : field;
  }

  /** Writes {@code id}, {@code entity_id} and the fields. The stream stays open. */
  public void write(TableFormat format, OutputStream out) {
    Set<String> lists = new HashSet<>();
    if (format == TableFormat.PARQUET) {
      forEach(
          (chunk, row) ->
              chunk
                  .fields()
                  .forEach(
                      (name, column) -> {
                        if (column.count(row) > 1) {
                          lists.add(name);
                        }
                      }));
    }
    RowWriter rows =
        format.openWithFields(ID_COLUMNS, FieldColumn.after(ID_COLUMNS, fields, lists), out);
    Column missing = Column.missing(1);
    forEach(
        (chunk, row) -> {
          String id = chunk.ids().text(row);
          rows.text(id);
          rows.text(published.entityOf(id));
          for (String field : fields) {
            Column column = chunk.fields().get(field);
            rows.field(column == null ? missing : column, column == null ? 0 : row);
          }
          rows.endRow();
        });
    rows.finish();
  }

  private void forEach(ObjIntConsumer<RecordChunk> records) {
    AtomicLong left = new AtomicLong(limit);
    published.visit(
        searches,
        (segment, found) -> {
          RecordChunk chunk = found.chunk();
          for (int from = 0; from < chunk.rows() && left.get() > 0; from += CHECKED_AT_ONCE) {
            int to = Math.min(chunk.rows(), from + CHECKED_AT_ONCE);
            BiPredicate<Segment, Integer> live =
                published.liveAmong(IntStream.range(from, to).mapToObj(chunk.ids()::text).toList());
            for (int row = from; row < to && left.get() > 0; row++) {
              if (live.test(segment, found.rows()[row])) {
                records.accept(chunk, row);
                left.decrementAndGet();
              }
            }
          }
          return left.get() > 0;
        });
  }
}
