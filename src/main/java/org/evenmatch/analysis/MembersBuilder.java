package org.evenmatch.analysis;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/** Collects the members of one or more counted blocks. */
public final class MembersBuilder {
  private final Bodies bodies = new Bodies();
  private final ColumnBuilder ids = new ColumnBuilder();
  private final ColumnBuilder[] fields;
  private final OverlapBuilder overlap = new OverlapBuilder();

  private long bytes;

  public MembersBuilder(ScoreModel model) {
    fields = new ColumnBuilder[model.fields().size()];
    Arrays.setAll(fields, _ -> new ColumnBuilder());
  }

  void read(ByteReader in) {
    int start = in.position();
    overlap.readRow(in);
    bodies.read(in, ids, fields);
    bytes += in.position() - start;
  }

  /** The size of the members as they were read. */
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
