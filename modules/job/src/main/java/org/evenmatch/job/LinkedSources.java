package org.evenmatch.job;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.record.Column;

/**
 * The sources within which a job with {@code link: across_sources} has no pairs. Any other job has
 * none.
 *
 * <p>A record belongs to the source whose name and a colon begin its id. So the id tells wherever
 * the record travels, and an id such as {@code urn:7} has no source unless one is named {@code
 * urn}.
 *
 * @param names sorted. A name's position is the source's number.
 */
public record LinkedSources(List<String> names) {
  public static final LinkedSources NONE = new LinkedSources(List.of());

  /** The sources that any of the snapshots has. */
  public static LinkedSources of(JobSpec job, Snapshot... snapshots) {
    return job.acrossSources() ? all(snapshots) : NONE;
  }

  /** The same, whatever the job. */
  public static LinkedSources all(Snapshot... snapshots) {
    return new LinkedSources(
        batches(snapshots)
            .map(Batch::source)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList());
  }

  /** The sources that may have records in batches without a source. */
  public static LinkedSources reachedWithoutSource(Snapshot snapshot) {
    IdRange unnamed =
        batches(snapshot)
            .filter(batch -> batch.source() == null)
            .map(Batch::ids)
            .filter(Objects::nonNull)
            .reduce(IdRange::span)
            .orElse(null);
    return new LinkedSources(SourcePrefixes.within(unnamed, batches(snapshot)));
  }

  /**
   * Whether every record has the same source, or none, under the names of both snapshots. Only a
   * record that was loaded without a source can gain or lose one.
   */
  public static boolean agree(Snapshot one, Snapshot other) {
    LinkedSources ofOne = all(one);
    LinkedSources ofOther = all(other);
    List<Batch> unnamed = batches(one, other).filter(batch -> batch.source() == null).toList();
    return all(one, other).names.stream()
        .filter(name -> ofOne.number(name) < 0 || ofOther.number(name) < 0)
        .map(IdRange::ofSource)
        .noneMatch(ids -> unnamed.stream().anyMatch(batch -> batch.affects(ids)));
  }

  public int count() {
    return names.size();
  }

  /** The number of a record's source, or -1 if it has none. */
  public int numberOf(String id) {
    int colon = id.indexOf(':');
    return colon < 0 ? -1 : number(id.substring(0, colon));
  }

  public int numberOf(Column ids, int row) {
    return names.isEmpty() ? -1 : numberOf(ids.text(row));
  }

  /** Whether two records are a pair if they share a key. */
  public boolean allowsPair(String one, String other) {
    int source = names.isEmpty() ? -1 : numberOf(one);
    return source < 0 || source != numberOf(other);
  }

  private int number(String name) {
    return Math.max(-1, Collections.binarySearch(names, name));
  }

  private static Stream<Batch> batches(Snapshot... snapshots) {
    return Stream.of(snapshots).flatMap(snapshot -> snapshot.batches().stream());
  }
}
