package org.evenmatch.catalogue;

import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.table.ByteSlice;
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

  public static RowWriter openChanges(TableFormat format, OutputStream out) {
    return format.open(List.of("id", "old_entity_id", "new_entity_id"), null, out);
  }

  /** Writes wanted new records as rows of {@link ResultTables#openEntities}. */
  public static Consumer<RecordChange> recordWriter(Predicate<ByteSlice> wanted, RowWriter rows) {
    return change -> {
      if (wanted.test(change.id())) {
        change.id().passTo(rows::text);
        rows.text(String.valueOf(change.after()));
        rows.endRow();
      }
    };
  }

  /** Writes the changes that it is given, if they concern the entity id of a wanted record. */
  public static Consumer<RecordChange> changeWriter(Predicate<ByteSlice> wanted, RowWriter rows) {
    return change -> {
      if (change.entityDiffers() && wanted.test(change.id())) {
        change.id().passTo(rows::text);
        rows.text(Objects.toString(change.before(), ""));
        rows.text(Objects.toString(change.after(), ""));
        rows.endRow();
      }
    };
  }
}
