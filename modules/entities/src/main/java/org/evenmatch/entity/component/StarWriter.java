package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;

/**
 * Writes stars to the first level. A star's label is its least id. Each member's link has the
 * label, and the label's own link lists the shards of all members, for the star's {@link
 * ComponentQuestion}, and counts the star's matches.
 */
public final class StarWriter {
  /** Numbered ids. */
  public interface Ids {
    IdView get(int number, IdView view);
  }

  private final ContractionLevel level;
  private final RecordWriter out;
  private final ByteWriter shards = new ByteWriter();
  private final BitSet listed = new BitSet();
  private final IdView label = new IdView();
  private final IdView member = new IdView();
  private long stars;

  public StarWriter(TaskContext.PartitionWriter output, ContractionLevel level) {
    this.level = level;
    this.out = new RecordWriter(output);
    // A set bit at the end keeps the set from measuring itself anew whenever it is emptied.
    listed.set(level.shards());
  }

  /** A movable view of a link that was written. Only a label's has shards and matches. */
  static final class Written {
    final StarLink link = new StarLink();
    final IdView shards = new IdView();
    long matches;

    /** Reads a link and returns its vertex. */
    IdView read(ByteReader in) {
      link.vertex.read(in);
      link.least.set(link.label.read(in));
      shards.length = 0;
      matches = 0;
      if (link.label.length == 0) {
        link.set(link.vertex, link.vertex);
        shards.read(in);
        matches = in.readVar();
      }
      return link.vertex;
    }
  }

  public void write(IntList members, Ids ids, long matches) {
    int least = members.getInt(0);
    ids.get(least, label);
    for (int i = 1; i < members.size(); i++) {
      if (ids.get(members.getInt(i), member).isBefore(label)) {
        least = members.getInt(i);
        label.set(member);
      }
    }
    for (int i = 0; i < members.size(); i++) {
      if (members.getInt(i) != least) {
        ids.get(members.getInt(i), member).write(out.bytes);
        label.write(out.bytes);
        out.send(ContractionLevel.links(list(member)));
      }
    }
    int shard = list(label);
    label.write(out.bytes);
    label.writeAfter(label, out.bytes);
    out.bytes.writeSized(shards.array(), 0, shards.size());
    out.bytes.writeVar(matches);
    out.send(ContractionLevel.links(shard));
    for (ByteReader in = new ByteReader(shards.array(), 0, shards.size()); in.hasMore(); ) {
      listed.clear(in.readVarInt());
    }
    shards.truncate(0);
    stars++;
  }

  public LevelOutput sent() {
    return new LevelOutput(out.count(), out.count(), stars, 0);
  }

  private int list(IdView id) {
    int shard = level.shardOf(id.hash());
    if (!listed.get(shard)) {
      listed.set(shard);
      shards.writeVar(shard);
    }
    return shard;
  }
}
