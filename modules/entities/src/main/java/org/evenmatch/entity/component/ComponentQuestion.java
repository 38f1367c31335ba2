package org.evenmatch.entity.component;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;

/**
 * Asks for the component of one first-level star, on behalf of the shards that hold its members. It
 * follows the star's label from level to level, and the level on which it ends answers them.
 */
final class ComponentQuestion {
  /** What stands for the asked label on the level that the question has reached. */
  final IdView vertex = new IdView();

  final IdView asked = new IdView();

  /** The first id known to be connected to it. */
  final IdView least = new IdView();

  /** The bytes of the asking shards' numbers. */
  final IdView shards = new IdView();

  /** Starts at a label's link on level 1. */
  void start(StarLink link) {
    least.set(asked.set(link.vertex));
  }

  /** Moves on to the label of its vertex's star. */
  void follow(StarLink link) {
    vertex.set(link.label);
    if (link.least.isBefore(least)) {
      least.set(link.least);
    }
  }

  /** Reads a question and returns its vertex. */
  IdView read(ByteReader in) {
    vertex.read(in);
    asked.readAfter(vertex, in);
    least.readAfter(vertex, in);
    shards.read(in);
    return vertex;
  }

  void write(ByteWriter out) {
    vertex.write(out);
    asked.writeAfter(vertex, out);
    least.writeAfter(vertex, out);
    shards.write(out);
  }
}
