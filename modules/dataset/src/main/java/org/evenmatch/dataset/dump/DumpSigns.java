package org.evenmatch.dataset.dump;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a dump's own files and its caller say of it.
 *
 * @param damage describes the first damage
 * @param enclosed tells the {@code IdHash.brief} of an id that may stand in an unreadable row. Its
 *     lack is damage.
 * @param unfinished describes why it looks unfinished, whatever it lacks
 * @param finished whether it proves that nothing is cut off, as a harvest can
 * @param whole whether the caller states that it is finished
 */
public record DumpSigns(
    @Nullable String damage,
    LongPredicate enclosed,
    @Nullable String unfinished,
    boolean finished,
    boolean whole) {}
