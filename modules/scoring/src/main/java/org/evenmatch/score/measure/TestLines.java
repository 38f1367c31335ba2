package org.evenmatch.score.measure;

import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link Tests} between two strips. Left rows with the same <i>key</i> have one line.
 */
public final class TestLines {
  private final FieldLists left;
  private final Joiner.@Nullable ValueLines values;

  /** The right rows that have the field, or else room for a list's line. */
  private final long[] own;

  /** Without {@code values}, it tests whether both rows have the field. */
  TestLines(FieldLists left, FieldLists right, Joiner.@Nullable ValueLines values) {
    this.left = left;
    this.values = values;
    own = values == null ? right.present : right.newLine();
  }

  /** Each left row's key. The line of key 0 has no bit. */
  public char[] keys() {
    char[] keyOfList = new char[left.listCount];
    int[] starts = left.lists.starts();
    for (int list = 1; list < keyOfList.length; list++) {
      boolean mayHit = false;
      for (int i = starts[list]; values != null && i != starts[list + 1]; i++) {
        mayHit |= values.mayHit(left.lists.members()[i]);
      }
      keyOfList[list] = (char) (values == null ? 1 : mayHit ? list : 0);
    }
    return translate(left.listOfRow, keyOfList);
  }

  private static char[] translate(char[] lists, char[] keyOfList) {
    char[] keys = new char[lists.length];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = keyOfList[lists[row]];
    }
    return keys;
  }

  /** All keys are below this. */
  public int keyCount() {
    return values == null ? 2 : left.listCount;
  }

  /**
   * The line of a key above 0, until the next call. Null has no bits. Of a strip with itself, the
   * line is right only after the key's first row.
   */
  public long @Nullable [] line(int key) {
    if (values == null) {
      return own;
    }
    if (!left.hasLists) {
      return values.of(key - 1);
    }
    long[] union = null;
    for (int i = left.lists.starts()[key]; i != left.lists.starts()[key + 1]; i++) {
      long[] line = values.of(left.lists.members()[i]);
      if (line != null) {
        Lines.unite(union == null ? line : union, line, own);
        union = own;
      }
    }
    return union;
  }
}
