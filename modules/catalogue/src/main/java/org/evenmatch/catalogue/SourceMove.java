package org.evenmatch.catalogue;

import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * A source's record came to an entity or left it. If the entity now has no record of that source,
 * it has left the source's share. A move has no direction, so a revert makes the same ones.
 */
public record SourceMove(ByteSlice source, LastingId entity) {
  static Stream<SourceMove> of(RecordChange change) {
    ByteSlice source = change.id().before(':');
    return change.entityDiffers() && !source.isEmpty()
        ? change.entities().map(entity -> new SourceMove(source, entity))
        : Stream.empty();
  }

  /** Null for the key of a lasting id, which never starts with a zero. */
  public static @Nullable SourceMove ofKey(ByteSlice key) {
    ByteReader in = key.reader();
    return in.readByte() == 0
        ? new SourceMove(ByteSlice.read(in), LastingId.ofKey(ByteSlice.read(in)))
        : null;
  }

  /** Its key among the {@link ChangeTimes}. */
  ByteSlice key() {
    ByteWriter key = new ByteWriter(32);
    key.writeByte(0);
    source.write(key);
    entity.key().write(key);
    return ByteSlice.of(key);
  }
}
