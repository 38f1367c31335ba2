package org.evenmatch.analysis;

import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * How a record's id and compared fields become a <em>body</em>, and columns again. Small records
 * get the shortest code, {@link SmallBodies}, and large ones the fastest, {@link LargeBodies}.
 */
sealed interface BodyCode permits SmallBodies, LargeBodies {
  /** Serves one thread. */
  interface Writer {
    /** Tells that most rows of these very fields will be written next. */
    default void expect(Column[] fields) {}

    /**
     * Appends a row's body, and returns about the bytes of its text.
     *
     * @param leftOut what a small record's first key spells of its fields
     */
    int write(Column ids, Column[] fields, int row, @Nullable KeyPrefixes leftOut, ByteWriter out);
  }

  /** Collects bodies, and decodes many at a time. */
  interface Reader {
    /** Takes the first key of the next bodies, as {@link KeyCodec} codes it. */
    default void setFirstKey(byte[] bytes, int at) {}

    void add(byte[] bytes, int offset, int length);

    /** The ids and then the fields of all bodies, which {@link #clear} spoils. */
    Column[] columns();

    /** About the size of all texts. */
    long bytes();

    /** Forgets all bodies. */
    void clear();
  }

  Writer writer();

  Reader reader(KeyPrefixes prefixes, int fields);

  /** The id of the body from one offset to another. */
  String id(byte[] bytes, int from, int to);

  /** Stands for its record in the coverage check. */
  long hash(byte[] bytes, int from, int to);

  /** About the size of that body's text. */
  int textBytes(byte[] bytes, int from, int to);

  /** Whether so many bytes of bodies can have more than so many of text. */
  boolean mayExceed(long bodyBytes, long textBytes);
}
