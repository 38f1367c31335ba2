package org.evenmatch.record;

import org.jspecify.annotations.Nullable;

/**
 * The stored records that a reader need not parse again. A <i>digest</i> is 16 bytes of a SHA-256
 * over a record's raw bytes and all else that decides how those are read. So records with one
 * digest have one id and the same values.
 *
 * <p>A segment keeps the digests in a column whose name is a space and {@code digest}. In binary
 * MARC, a digest covers the record's bytes, the load's options, the reader's version and the
 * release. The last byte is XORed with 1 if the record was clearly MARC-8, with 2 if other records
 * decided its encoding, and with 4 if its original lacks undecodable bytes. A continued record and
 * a record without a title have no digest.
 *
 * <p>Segments of MARCXML have that column too, as do those from a dump of a table or of JSON Lines.
 * The digest covers the open elements and the record's characters, or the header and the cells, or
 * the line. For a line, its second half is XORed with a hash of the field names.
 */
@FunctionalInterface
public interface KnownRecords {
  /**
   * The reserved column of the digests. A record that was not parsed has only its id and its
   * digest, with one more byte. Such a row is never stored.
   */
  String DIGESTS = " digest";

  int DIGEST_BYTES = 16;

  /** Knows none, so that every record is parsed and gets its digest. */
  KnownRecords NONE = _ -> null;

  /** The same for a source's first dump, in which rows of tables and JSON get digests too. */
  KnownRecords FIRST_DUMP =
      new KnownRecords() {
        @Override
        public @Nullable String idOf(byte[] digest) {
          return null;
        }

        @Override
        public RowFinder rowFinder() {
          return _ -> null;
        }
      };

  /** A stored row with its id in UTF-8, and the second half of its digest. */
  record Row(byte[] id, long secondHalf) {}

  /** Finds rows for one thread. It is quickest if they come in their stored order. */
  interface RowFinder {
    @Nullable Row find(long firstHalf);
  }

  /**
   * Null if rows of tables and JSON get no digests. A digest adds a fifth to such a short record,
   * which only a source that sends dumps repays.
   */
  default @Nullable RowFinder rowFinder() {
    return null;
  }

  /** The id of the stored record whose digest starts the array, if there is one. */
  @Nullable String idOf(byte[] digest);

  /** How many rows of a chunk were not parsed. */
  static int unparsed(RecordChunk chunk) {
    Column digests = chunk.fields().get(DIGESTS);
    return digests == null ? 0 : digests.byteSize() - DIGEST_BYTES * digests.values();
  }
}
