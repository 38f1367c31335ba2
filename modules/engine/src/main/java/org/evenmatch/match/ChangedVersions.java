package org.evenmatch.match;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** The copies of the versions that went or came in one job. Its entities are found from them. */
public record ChangedVersions(List<SnapshotPart.Piece> pieces) {
  static final ChangedVersions NONE = new ChangedVersions(List.of());

  static ChangedVersions of(SnapshotDiff diff) {
    return diff.isEmpty()
        ? NONE
        : new ChangedVersions(
            Stream.concat(diff.went().stream(), diff.came().stream())
                .flatMap(placed -> placed.part().pieces().stream())
                .toList());
  }

  /** Those of a job that built on another. */
  public static ChangedVersions read(FileSource files, MatchResult job) {
    FileRef file = Objects.requireNonNull(job.analysis()).changes();
    return file == null ? NONE : Wire.decode(files.read(file), ChangedVersions.class);
  }

  /** Saves the list unless it is empty, and adds all its files to those that the job keeps. */
  @Nullable FileRef save(FileSink sink, List<FileRef> kept) {
    if (pieces.isEmpty()) {
      return null;
    }
    pieces.forEach(piece -> kept.add(piece.segment().file()));
    byte[] encoded = Wire.encode(this);
    kept.add(sink.save(encoded, encoded.length));
    return kept.getLast();
  }
}
