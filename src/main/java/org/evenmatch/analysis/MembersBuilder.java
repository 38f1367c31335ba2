package org.evenmatch.analysis;

import java.util.Arrays;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/** Collects the members of one or more counted blocks. */
public final class MembersBuilder implements BlockReader.Target {
  private final Bodies bodies = new Bodies();
  private final ColumnBuilder ids;
  private final ColumnBuilder[] fields;
  private final OverlapBuilder overlap = new OverlapBuilder();

  private long bytes;

  public MembersBuilder(ScoreModel model) {
    this(
        new ColumnBuilder(),
        Stream.generate(ColumnBuilder::new)
            .limit(model.fields().size())
            .toArray(ColumnBuilder[]::new));
  }

  MembersBuilder(ColumnBuilder ids, ColumnBuilder[] fields) {
    this.ids = ids;
    this.fields = fields;
  }

  @Override
  public void read(ByteReader in) {
    int start = in.position();
    overlap.readRow(in);
    bodies.read(in, ids, fields);
    bytes += in.position() - start;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  public int size() {
    return ids.rows();
  }

  /** The result shares this builder's arrays, so {@link #clear} spoils it. */
  public Members build() {
    Column[] columns = Arrays.stream(fields).map(ColumnBuilder::build).toArray(Column[]::new);
    // A scorer takes the row count from its first column, even if the job compares nothing.
    return new Members(
        ids.build(),
        columns.length > 0 ? columns : new Column[] {Column.missing(size())},
        overlap.build());
  }

  public void clear() {
    bytes = 0;
    ids.clear();
    overlap.clear();
    for (ColumnBuilder field : fields) {
      field.clear();
    }
  }
}
