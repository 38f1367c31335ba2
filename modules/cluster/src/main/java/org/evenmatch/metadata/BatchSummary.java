package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.evenmatch.dataset.write.BatchEffect;
import org.jspecify.annotations.Nullable;

/**
 * One batch. What is not known of its {@link BatchInfo} is null.
 *
 * @param merged whether compaction made it of several batches; it has the last one's number
 */
public record BatchSummary(
    long batch,
    @Nullable String source,
    boolean replaces,
    boolean merged,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String time,
    List<String> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long added,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long replaced,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long removed,
    BatchCounts counts) {
  public static BatchSummary of(BatchList.Entry entry) {
    BatchInfo info = entry.info();
    BatchEffect effect = info == null ? null : info.effect();
    return new BatchSummary(
        entry.number(),
        entry.batch().source(),
        entry.batch().replaces(),
        entry.merged(),
        info == null ? null : Instant.ofEpochMilli(info.time()).toString(),
        info == null ? List.of() : info.files(),
        effect == null ? null : effect.added(),
        effect == null ? null : effect.replaced(),
        effect == null ? null : effect.removed(),
        BatchCounts.of(List.of(entry.batch())));
  }
}
