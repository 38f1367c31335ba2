package org.evenmatch.dataset;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a dump leaves for the next one to be judged by, from format 8 on.
 *
 * @param checksum of its files' bytes, whatever their names and order; null if a release before
 *     0.8.0 read them
 * @param sets a hash of the OAI-PMH sets to which it is confined, if it is
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DumpNote(@Nullable Long checksum, @Nullable Long sets, @Nullable Hold hold) {

  /**
   * The records that a dump lacks, but keeps live. Its last segments have copies of them, and each
   * is held for as long as that copy is live. So no compaction may merge such a dump.
   *
   * @param since when the source began to have held records, in Unix milliseconds
   * @param reason why they were not removed
   */
  public record Hold(int records, int segments, long since, String reason) {}
}
