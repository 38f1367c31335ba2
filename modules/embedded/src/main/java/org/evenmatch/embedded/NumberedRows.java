package org.evenmatch.embedded;

import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.format.Format;
import org.evenmatch.format.RecordSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of a load's tables the ids 1, 2 and so on. It lets no file be read in pieces and
 * no row be skipped, as either would shift the numbers.
 */
final class NumberedRows implements RecordSink {
  private final RecordSink load;
  private final String prefix;
  private long rows;

  NumberedRows(RecordSink load, @Nullable String source) {
    this.load = load;
    prefix = source == null ? "" : source + ":";
  }

  @Override
  public void accept(RecordChunk chunk) {
    Column ids =
        Column.of(
            LongStream.rangeClosed(rows + 1, rows + chunk.rows())
                .mapToObj(number -> List.of(prefix + number))
                .toList());
    rows += chunk.rows();
    load.accept(new RecordChunk(ids, chunk.fields(), chunk.deletions()));
  }

  @Override
  public boolean needsIds() {
    return false;
  }

  @Override
  public MemoryBudget budget() {
    return load.budget();
  }

  @Override
  public void begins(String file, boolean inArchive) {
    load.begins(file, inArchive);
  }

  @Override
  public void ended(String file, Format format) {
    if (format.isMarc()) {
      throw Failure.badInput("--number-rows is for tables, and " + file + " has MARC records");
    }
    load.ended(file, format);
  }
}
