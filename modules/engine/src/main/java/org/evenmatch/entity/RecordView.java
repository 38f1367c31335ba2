package org.evenmatch.entity;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/** A movable view of a live record's id and, if the job has rules for entities, of its origin. */
final class RecordView {
  static final int NO_SOURCE = 0;

  final IdView id = new IdView();

  /** The number of the snapshot's part that holds the record, or -1 if no origin is given. */
  int part = -1;

  /** Its position among that part's live records. */
  int position;

  int source = NO_SOURCE;

  /** Its share of its component's matches, once its home has {@link MatchCounts counted} them. */
  long matches;

  /** Reads a row and returns its id. */
  IdView read(ByteReader in) {
    id.read(in);
    part = in.readVarInt() - 1;
    if (part >= 0) {
      position = in.readVarInt();
      source = in.readVarInt();
      matches = in.readVar();
    }
    return id;
  }

  void write(ByteWriter out) {
    id.write(out);
    out.writeVar(part + 1);
    if (part >= 0) {
      out.writeVar(position);
      out.writeVar(source);
      out.writeVar(matches);
    }
  }
}
