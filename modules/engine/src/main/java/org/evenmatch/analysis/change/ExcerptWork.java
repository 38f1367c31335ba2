package org.evenmatch.analysis.change;

import java.util.BitSet;
import java.util.Map;
import org.evenmatch.dataset.diff.HashVersions;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * A task of the diff that also keeps the rows which pass a filter, while it has their segment open.
 *
 * @param hashes by the name of a segment, its key hashes
 */
public record ExcerptWork(
    HashVersions versions, Map<String, FileRange> hashes, KeyFilter.Stored filter)
    implements Work<Long> {
  @Override
  public Long run(TaskContext context) {
    FileSource files = RowReader.sharing(context, hashes.values().stream().map(FileRange::file));
    return versions.run(
        context,
        (segment, live) -> {
          FileRange range = hashes.get(RowReader.nameOf(segment));
          KeyHashes known = KeyHashes.read(files, range, segment.rows());
          BitSet wanted = known.passing(filter.open(context), live);
          wanted.or(known.unknownAmong(live));
          return wanted;
        });
  }
}
