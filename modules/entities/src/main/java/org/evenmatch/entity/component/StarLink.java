package org.evenmatch.entity.component;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;

/**
 * Says that a vertex belongs to a star: a connected set of vertices that one task found.
 *
 * <p>The star's label is one of its vertices. Its least is the first id known to be connected to
 * it.
 */
public final class StarLink {
  final IdView vertex = new IdView();
  final IdView label = new IdView();
  public final IdView least = new IdView();

  /** Makes this the link of a star whose label is its least. */
  public StarLink set(IdView member, IdView first) {
    vertex.set(member);
    label.set(first);
    least.set(first);
    return this;
  }

  /** Reads a link and returns its vertex. */
  IdView read(ByteReader in) {
    vertex.read(in);
    label.readAfter(vertex, in);
    least.readAfter(label, in);
    return vertex;
  }

  public void write(ByteWriter out) {
    write(vertex, label, least, out);
  }

  static void write(IdView vertex, IdView label, IdView least, ByteWriter out) {
    vertex.write(out);
    label.writeAfter(vertex, out);
    least.writeAfter(label, out);
  }
}
