package org.evenmatch.dataset.diff;

import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.KnownRecords;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * The fields by which two versions of a record are compared.
 *
 * @param names in order, or null for every field
 */
public record DiffFields(@Nullable List<String> names) {
  static final int DIGEST_BYTES = 32;

  public static DiffFields of(@Nullable Set<String> names) {
    return new DiffFields(names == null ? null : names.stream().sorted().toList());
  }

  boolean has(String name) {
    return names == null
        ? !name.equals(KnownRecords.DIGESTS)
        : Collections.binarySearch(names, name) >= 0;
  }

  /**
   * The SHA-256 of the rows' ids, fields and originals. It is all of SHA-256, since one sender
   * writes both versions of a record. A missing field counts the same whether or not its segment
   * has a column.
   */
  public static final class Digests {
    /** A hyphen marks each place of a MARC leader that only tells a file's layout or encoding. */
    private static final String LEADER = "-----xxxx--------xxx----";

    private final MessageDigest digest = StrongHash.newDigest();
    private final ByteWriter text = new ByteWriter();
    private final Column ids;
    private final Column[] columns;
    private final byte[][] labels;
    private final Originals originals;
    private final byte[] originalLabel;
    private final boolean exact;

    /** Digests of the rows exactly as they are stored. */
    public Digests(DiffFields fields, RecordChunk chunk) {
      this(fields, chunk, true);
    }

    private Digests(DiffFields fields, RecordChunk chunk, boolean exact) {
      this.exact = exact;
      List<String> present = chunk.fields().keySet().stream().filter(fields::has).sorted().toList();
      ids = chunk.ids();
      originals = fields.has(FieldNames.ORIGINAL) ? chunk.originals() : Originals.NONE;
      originalLabel =
          fields.has(FieldNames.ORIGINAL) ? fields.label(FieldNames.ORIGINAL) : new byte[0];
      columns = present.stream().map(chunk::field).toArray(Column[]::new);
      labels = present.stream().map(fields::label).toArray(byte[][]::new);
    }

    /** Digests that are the same whichever form of MARC a record came in. */
    static Digests ofContent(DiffFields fields, RecordChunk chunk) {
      return new Digests(fields, chunk, false);
    }

    private void blankLayout(int leader) {
      for (int at = 0; at < LEADER.length(); at++) {
        if (LEADER.charAt(at) == '-') {
          text.array()[leader + at] = 0;
        }
      }
    }

    public void write(int row, ByteWriter out) {
      text.truncate(0);
      text.writeSized(ids.bytes(), ids.start(row), ids.length(row));
      for (int field = 0; field < columns.length; field++) {
        Column column = columns[field];
        if (column.count(row) > 0) {
          text.write(labels[field]);
          text.writeVar(column.count(row));
          for (int value = column.rowStarts()[row]; value < column.rowStarts()[row + 1]; value++) {
            text.writeVar(column.length(value));
            text.writeValue(column.bytes(), column.start(value), column.length(value));
          }
        }
      }
      byte[] original = originals.get(row);
      if (original != null) {
        text.write(originalLabel);
        text.writeSized(original, 0, original.length);
        if (!exact && original.length >= LEADER.length()) {
          blankLayout(text.size() - original.length);
        }
      }
      digest.update(text.array(), 0, text.size());
      try {
        digest.digest(out.room(DIGEST_BYTES), out.size(), DIGEST_BYTES);
      } catch (DigestException e) {
        throw new IllegalStateException(e);
      }
      out.truncate(out.size() + DIGEST_BYTES);
    }
  }

  private byte[] label(String name) {
    ByteWriter label = new ByteWriter();
    if (names == null) {
      byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
      label.writeSized(utf8, 0, utf8.length);
    } else {
      label.writeVar(Collections.binarySearch(names, name));
    }
    return label.toArray();
  }
}
