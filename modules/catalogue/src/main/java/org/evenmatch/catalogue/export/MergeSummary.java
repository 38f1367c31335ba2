package org.evenmatch.catalogue.export;

import java.util.Set;
import org.evenmatch.base.Packed;
import org.jspecify.annotations.Nullable;

/**
 * What a task has merged.
 *
 * @param members those of its merged records
 * @param lists the fields in which a merged record has several values
 * @param lackingOriginals the sources of members that have none; "" stands for no source
 * @param refusal why some entity cannot be written
 */
record MergeSummary(
    long members, Set<String> lists, Set<String> lackingOriginals, @Nullable String refusal)
    implements Packed {}
