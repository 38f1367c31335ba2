package org.evenmatch.match;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.layer.FileLists;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.MaskedFile;
import org.jspecify.annotations.Nullable;

/**
 * What one job has changed. Its entities are found from this.
 *
 * @param pieces copies of the versions that went or came
 * @param pairs the files of all pairs with a version that came; null before format 8
 */
public record ChangedVersions(
    List<SnapshotPart.Piece> pieces, @Nullable List<Manifests.ScoredPart> pairs) {
  static final ChangedVersions NONE = new ChangedVersions(List.of(), List.of());

  static ChangedVersions of(Changes changes, Manifest layer) {
    return new ChangedVersions(
        Stream.concat(changes.went().stream(), changes.came().stream())
            .flatMap(placed -> placed.part().pieces().stream())
            .toList(),
        Manifests.partsOf(layer));
  }

  /** Those of a job that built on another. */
  public static ChangedVersions read(FileSource files, MatchResult job) {
    FileRef file = Objects.requireNonNull(job.analysis()).changes();
    return file == null ? NONE : Wire.decode(files.read(file), ChangedVersions.class);
  }

  /**
   * The cheapest files with all new pairs of at least this score, under the job's own weights. No
   * later job masks them.
   */
  public List<MaskedFile> pairsReaching(double minScore, double threshold) {
    return Objects.requireNonNull(pairs).stream()
        .filter(each -> each.maxScore() >= minScore)
        .map(each -> minScore >= threshold && each.matches() != null ? each.matches() : each.part())
        .map(part -> MaskedFile.whole(part.file(), part.pairs()))
        .toList();
  }

  /** Saves the list unless it is empty. */
  @Nullable FileRef save(FileSink sink, FileLists lists) {
    if (pieces.isEmpty()) {
      return null;
    }
    byte[] encoded = Wire.encode(this);
    return lists.add(sink.save(encoded, encoded.length), this);
  }
}
