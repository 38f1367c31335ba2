package org.evenmatch.io;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.evenmatch.base.Json;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;

/** The table of a data set's overrides. */
public final class OverrideTables {
  private static final List<String> COLUMNS =
      List.of("decision", "id_l", "id_r", "time", "by", "reason");

  private OverrideTables() {}

  /** Writes one row for each decision. A side with several records is a JSON array. */
  public static void write(List<Decision> decisions, TableFormat format, OutputStream out) {
    RowWriter rows = format.open(COLUMNS, null, out);
    for (Decision decision : decisions) {
      Decision.Note note = decision.note();
      rows.text(note.kind().label());
      rows.text(side(decision.left()));
      rows.text(side(decision.right()));
      rows.text(Instant.ofEpochMilli(note.time()).toString());
      rows.text(note.by());
      rows.text(note.reason());
      rows.endRow();
    }
    rows.finish();
  }

  private static String side(List<String> ids) {
    return ids.size() == 1
        ? ids.getFirst()
        : new String(Json.encode(ids), StandardCharsets.UTF_8).strip();
  }
}
