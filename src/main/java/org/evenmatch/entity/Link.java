package org.evenmatch.entity;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * Says that a vertex belongs to a star: a connected set of vertices that one task found.
 *
 * <p>The star's label is one of its vertices. Its least is the first id known to be connected to
 * it.
 */
final class Link {
  final Id vertex = new Id();
  final Id label = new Id();
  final Id least = new Id();

  /** Makes this the link of a star whose label is its least. */
  Link set(Id member, Id first) {
    vertex.set(member);
    label.set(first);
    least.set(first);
    return this;
  }

  /** Reads a link and returns its vertex. */
  Id read(ByteReader in) {
    vertex.read(in);
    label.readAfter(vertex, in);
    least.readAfter(label, in);
    return vertex;
  }

  void write(ByteWriter out) {
    write(vertex, label, least, out);
  }

  static void write(Id vertex, Id label, Id least, ByteWriter out) {
    vertex.write(out);
    label.writeAfter(vertex, out);
    least.writeAfter(label, out);
  }
}
