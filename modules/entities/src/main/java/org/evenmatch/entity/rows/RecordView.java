package org.evenmatch.entity.rows;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/** A movable view of a live record's id and, if the job has rules for entities, of its origin. */
public final class RecordView {
  public static final int NO_SOURCE = 0;

  public final IdView id = new IdView();

  /** The number of the snapshot's part that holds the record, or -1 if no origin is given. */
  public int part = -1;

  /** Its position among that part's live records. */
  public int position;

  public int source = NO_SOURCE;

  /** Its share of its component's matches, once its home has counted them. */
  public long matches;

  /** Reads a row and returns its id. */
  public IdView read(ByteReader in) {
    id.read(in);
    part = in.readVarInt() - 1;
    if (part >= 0) {
      position = in.readVarInt();
      source = in.readVarInt();
      matches = in.readVar();
    }
    return id;
  }

  public void write(ByteWriter out) {
    id.write(out);
    out.writeVar(part + 1);
    if (part >= 0) {
      out.writeVar(position);
      out.writeVar(source);
      out.writeVar(matches);
    }
  }
}
