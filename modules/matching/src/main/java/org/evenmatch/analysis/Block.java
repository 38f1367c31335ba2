package org.evenmatch.analysis;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * The header of a counted block. Its members follow it.
 *
 * <pre>
 * block  := keyHigh keyLow size owned came went member*
 * member := (firstKey | 0) length sharedCount sharedKey* body      length counts the body
 * </pre>
 *
 * <p>A member has its first key only for its {@link KeyPrefixes}, and not if the one before had it.
 *
 * <p>A small block that is not reported to the leader has its key's bits from the {@link KeyCodec}
 * in place of the hash, which saves decoding it.
 */
public record Block(long keyHigh, long keyLow, int size, long owned) {
  public Key key() {
    return new Key(keyHigh, keyLow);
  }

  void writeTo(ByteWriter out) {
    out.writeLong(keyHigh);
    out.writeLong(keyLow);
    out.writeVar(size);
    out.writeVar(owned);
  }

  static Block readFrom(ByteReader in) {
    return new Block(in.readLong(), in.readLong(), in.readVarInt(), in.readVar());
  }

  /** This block as a later stage found it. */
  public BlockTotals totals(long digest, long foundOwned) {
    return new BlockTotals(1, size, digest, BlockTotals.pairsOf(size), foundOwned);
  }
}
