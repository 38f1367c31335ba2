package org.evenmatch.catalogue;

import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;

/** The tables of published records and of their changes. */
public final class CatalogueTables {
  private CatalogueTables() {}

  /** Tells the ids of a source's records, or for null those of all. A source owns its prefix. */
  public static Predicate<ByteSlice> ofSource(@Nullable String source) {
    if (source == null) {
      return _ -> true;
    }
    if (source.isEmpty() || source.contains(":")) {
      throw Failure.badInput("a source's name is not empty and has no colon");
    }
    ByteSlice name = ByteSlice.of(source);
    return id -> id.before(':').equals(name);
  }

  /**
   * Refuses a source that no kept publication has had, whose table would look like a quiet night's.
   *
   * @param latest the published records, for a source whose last change has been trimmed
   */
  public static void requireKnown(
      @Nullable String source, Catalogue catalogue, FileSource files, Supplier<Snapshot> latest) {
    if (source != null
        && catalogue.publications().reversed().stream()
            .noneMatch(each -> each.sources(files).containsKey(source))
        && latest.get().ofSource(source).batches().isEmpty()) {
      throw Failure.badInput("the published records have no source " + source);
    }
  }

  public static RowWriter openChanges(TableFormat format, OutputStream out) {
    return format.open(List.of("id", "old_entity_id", "new_entity_id"), null, out);
  }

  /** Writes rows of {@link ResultTables#openEntities}. */
  public static void writeRecords(
      PublishedEntities published, HashSpan span, Predicate<ByteSlice> wanted, RowWriter rows) {
    published.forEachRecord(
        span,
        (id, entity) -> {
          if (wanted.test(id)) {
            id.write(rows);
            rows.text(entity.toString());
            rows.endRow();
          }
        });
  }

  /** Writes the changes that it is given, if they concern the entity id of a wanted record. */
  public static Consumer<RecordChange> changeWriter(Predicate<ByteSlice> wanted, RowWriter rows) {
    return change -> {
      if (change.entityDiffers() && wanted.test(change.id())) {
        change.id().write(rows);
        rows.text(Objects.toString(change.before(), ""));
        rows.text(Objects.toString(change.after(), ""));
        rows.endRow();
      }
    };
  }
}
