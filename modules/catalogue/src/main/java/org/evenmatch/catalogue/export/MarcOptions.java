package org.evenmatch.catalogue.export;

import org.jspecify.annotations.Nullable;

/**
 * How merged records are written as MARC.
 *
 * @param adapt whether what the format cannot hold is adapted instead of refused
 * @param library the source that reads them, and sees only the others' public fields; null for a
 *     reader who may see all
 */
public record MarcOptions(boolean adapt, @Nullable String library) {
  public static final MarcOptions PLAIN = new MarcOptions(false, null);
}
