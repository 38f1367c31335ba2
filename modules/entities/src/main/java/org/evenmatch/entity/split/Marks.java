package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.score.measure.Dictionary;

/**
 * How the overrides reach an owner. Each record that they name carries some numbers: one for its
 * <i>group</i> of records that moves put together, and one for its side of each decision that parts
 * it from others. No entity may hold both sides of a decision.
 */
public final class Marks {
  static final int[] NONE = {};

  private static final int GROUP = 2;
  private static final int ROLES = 4;

  private Marks() {}

  public static int group(int number) {
    return ROLES * number + GROUP;
  }

  public static int side(int decision, boolean right) {
    return ROLES * decision + (right ? 1 : 0);
  }

  /** The decision of which a mark is a side. */
  public static int decision(int side) {
    return side / ROLES;
  }

  static boolean isGroup(int mark) {
    return mark % ROLES == GROUP;
  }

  /** The other side of a decision. For a group, it is a mark that no record has. */
  public static int opposite(int mark) {
    return mark ^ 1;
  }

  public static boolean anyOpposed(IntStream marks) {
    IntSet seen = new IntOpenHashSet();
    return marks.anyMatch(mark -> seen.add(mark) && seen.contains(opposite(mark)));
  }

  static void write(int[] marks, ByteWriter out) {
    out.writeVar(marks.length);
    for (int mark : marks) {
      out.writeVar(mark);
    }
  }

  /** Reads the marks of a numbered record into a map, which lacks the records that have none. */
  static void read(ByteReader in, int record, Int2ObjectMap<int[]> byRecord) {
    int count = in.readVarInt();
    if (count > 0) {
      int[] marks = new int[count];
      Arrays.setAll(marks, _ -> in.readVarInt());
      byRecord.put(record, marks);
    }
  }

  /** Finds records' marks by the bytes of their ids. */
  public static Function<IdView, int[]> byId(Map<String, int[]> marks) {
    if (marks.isEmpty()) {
      return _ -> NONE;
    }
    Dictionary ids = new Dictionary(marks.size());
    int[][] byNumber = new int[marks.size()][];
    marks.forEach((id, own) -> byNumber[IdView.of(id).addTo(ids)] = own);
    return id -> {
      int number = id.findIn(ids);
      return number < 0 ? NONE : byNumber[number];
    };
  }
}
