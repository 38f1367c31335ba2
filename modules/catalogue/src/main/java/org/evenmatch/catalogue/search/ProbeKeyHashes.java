package org.evenmatch.catalogue.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.analysis.change.KeyHashes;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/**
 * Finds the rows that may have one of some keys, in stored key hashes that share a file.
 *
 * @param complete whether rows without hashes are known to be dead
 */
record ProbeKeyHashes(List<Hashed> segments, int[] wanted, boolean complete)
    implements FileWork<ProbeKeyHashes.Passing> {
  /** The hashes of a segment with so many rows. */
  record Hashed(FileRange hashes, int rows) {}

  /** The rows of each segment. */
  record Passing(List<int[]> rows) implements Packed {}

  @Override
  public FileRef file() {
    return segments.getFirst().hashes().file();
  }

  @Override
  public Passing run(FileSource files) {
    KeyFilter filter = KeyFilter.of(wanted);
    List<int[]> passing = new ArrayList<>();
    for (Hashed segment : segments) {
      BitSet all = new BitSet();
      all.set(0, segment.rows());
      KeyHashes hashes = KeyHashes.decode(segment.hashes().read(files), segment.rows());
      BitSet rows = hashes.passing(filter, all);
      if (!complete) {
        rows.or(hashes.unknownAmong(all));
      }
      passing.add(rows.stream().toArray());
    }
    return new Passing(passing);
  }

  @Override
  public Class<Passing> answerType() {
    return Passing.class;
  }
}
