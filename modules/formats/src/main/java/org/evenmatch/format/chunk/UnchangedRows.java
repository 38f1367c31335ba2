package org.evenmatch.format.chunk;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Piece;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;

/**
 * Gives digests to the rows of a table or of JSON Lines, and passes over the rows whose digests are
 * {@link KnownRecords known}.
 *
 * <p>A row that is passed over must not be the first to name a field, or the batch would lack that
 * field. So the second half of a digest is XORed with the row's <i>shape</i>, which is a hash of
 * its names, and a row is passed over only after one of its shape was parsed.
 */
public final class UnchangedRows {
  private static final int MOST_SHAPES = 1 << 16;

  private final KnownRecords.RowFinder known;
  private final ChunkBuilder records;
  private final RecordDigest digests;
  private final int sourceBytes;
  private final LongSet parsedShapes = new LongOpenHashSet();
  private final Map<String, Long> names = new HashMap<>();

  /** That of the row in hand, without its shape. */
  private byte[] digest = {};

  private UnchangedRows(KnownRecords.RowFinder known, Piece piece, ChunkBuilder records) {
    this.known = known;
    this.records = records;
    digests = new RecordDigest(piece.options(), piece.format(), 0);
    // With prefixed ids, a stored id is read as itself.
    sourceBytes =
        piece.options().prefixedIds()
            ? 0
            : (piece.options().source() + ":").getBytes(StandardCharsets.UTF_8).length;
  }

  /** Null if the piece's rows get no digests. With a folder's fields, rows depend on each other. */
  public static @Nullable UnchangedRows of(Piece piece, ChunkBuilder records) {
    KnownRecords all = records.sink().known();
    KnownRecords.RowFinder known = all == null ? null : all.rowFinder();
    return known == null || !HivePartitions.of(piece.file()).isEmpty()
        ? null
        : new UnchangedRows(known, piece, records);
  }

  /** Names the header of the next rows. */
  public void under(List<String> header) {
    digests.within(header);
  }

  /** A row's shape is the sum of this over the distinct names of its fields. */
  public long shapeOf(String name) {
    return names.computeIfAbsent(name, _ -> ByteReader.longAt(DigestUtils.sha256(name), 0));
  }

  /** Turns to the row with these bytes. */
  public void begin(byte[] bytes, int from, int to) {
    digest = digests.of(bytes, from, to);
  }

  /** Keeps the row unparsed if it is known, and tells whether so. Nothing may be staged. */
  public boolean pass() {
    KnownRecords.Row stored = known.find(ByteReader.longAt(digest, 0));
    if (stored == null) {
      return false;
    }
    long shape = stored.secondHalf() ^ ByteReader.longAt(digest, Long.BYTES);
    if (!parsedShapes.contains(shape)) {
      return false;
    }
    try {
      byte[] id = stored.id();
      records.addChecked(records.id(), id, sourceBytes, id.length - sourceBytes);
      keep(shape, KnownRecords.DIGEST_BYTES + 1);
      return true;
    } catch (BadRecord _) {
      // The parser will reject it with its place and content.
      records.discard();
      return false;
    }
  }

  /** Keeps the staged row with its digest. */
  public void endRecord(long shape) {
    keep(shape, KnownRecords.DIGEST_BYTES);
    if (parsedShapes.size() < MOST_SHAPES) {
      parsedShapes.add(shape);
    }
  }

  private void keep(long shape, int length) {
    byte[] shaped = digest.clone();
    ByteWriter.setLong(shaped, Long.BYTES, ByteReader.longAt(digest, Long.BYTES) ^ shape);
    // Ending the record may pass the chunk on.
    int row = records.rows();
    records.digests().add(row, shaped, length);
    try {
      records.endRecord();
    } catch (BadRecord e) {
      records.digests().remove(row);
      throw e;
    }
  }
}
