package org.evenmatch.entity.stored;

import java.util.BitSet;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * One part of an {@link EntitySet}: the {@link EntityFile} of a full run, and perhaps a
 * <i>patch</i> with all that has changed since. The patch has a page for each page of every
 * listing.
 *
 * <pre>
 * page := count gap* row*      the file's rows that are dead, by rising number, and the added rows
 * </pre>
 *
 * @param filePages the file counts as empty from this page on
 */
public record PatchedPart(FileRef file, int filePages, @Nullable FileRef patch) {
  /** A movable view of a row. */
  public static final class Row {
    public final IdView id = new IdView();

    /** The record's entity or component, as its listing has it. */
    public final IdView group = new IdView();

    public int page;

    /** Its number in the file's page, or the complement of that in the patch's. */
    public int place;

    public Row read(ByteReader in) {
      group.readAfter(id.read(in), in);
      return this;
    }

    public void write(ByteWriter out) {
      id.write(out);
      group.writeAfter(id, out);
    }
  }

  /**
   * Visits the rows in a run of pages. Reads that share a visitor take turns, as a page of a large
   * entity may be all of a file.
   */
  public void read(FileSource files, int firstPage, int endPage, Consumer<Row> rows) {
    EntityFile.Pages stored =
        new EntityFile.Pages(files, firstPage < filePages ? file : null, firstPage, endPage);
    EntityFile.Pages changes = new EntityFile.Pages(files, patch, firstPage, endPage);
    Row row = new Row();
    synchronized (rows) {
      for (row.page = firstPage; row.page < endPage; row.page++) {
        visit(stored.get(row.page), changes.get(row.page), row, rows);
      }
    }
  }

  /** The rows that the patch adds. */
  PatchedPart added() {
    return new PatchedPart(file, 0, patch);
  }

  private static void visit(ByteReader stored, ByteReader changes, Row row, Consumer<Row> rows) {
    BitSet dead = readDead(changes);
    int nextDead = dead.nextSetBit(0);
    for (row.place = 0; stored.hasMore(); row.place++) {
      row.read(stored);
      if (row.place == nextDead) {
        nextDead = dead.nextSetBit(nextDead + 1);
      } else {
        rows.accept(row);
      }
    }
    for (row.place = ~0; changes.hasMore(); row.place--) {
      rows.accept(row.read(changes));
    }
  }

  /** Reads the start of a patch's page. */
  public static BitSet readDead(ByteReader page) {
    BitSet dead = new BitSet(0);
    for (int left = page.hasMore() ? page.readVarInt() : 0, row = 0; left > 0; left--) {
      row += page.readVarInt();
      dead.set(row);
    }
    return dead;
  }

  public static void writeDead(BitSet dead, ByteWriter page) {
    page.writeVar(dead.cardinality());
    for (int row = dead.nextSetBit(0), last = 0;
        row >= 0;
        last = row, row = dead.nextSetBit(row + 1)) {
      page.writeVar(row - last);
    }
  }
}
