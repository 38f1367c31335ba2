package org.evenmatch.format.marc;

import java.nio.charset.StandardCharsets;
import java.util.Collection;

/** The tags that a record's id and derived values come from. Only their faults reject a record. */
final class UsedTags {
  private final boolean[] used = new boolean[1000];

  UsedTags(Collection<String> tags) {
    tags.forEach(tag -> used[Integer.parseInt(tag)] = true);
  }

  /** The key in a {@link MarcRecord} for a tag's number, which is -1 if it has none. */
  int key(int number) {
    return key(number, number < 10);
  }

  int key(String tag) {
    return key(number(tag));
  }

  /** The same for a field whose kind the file states. */
  int key(String tag, boolean control) {
    return key(number(tag), control);
  }

  private int key(int number, boolean control) {
    return number < 0 || !used[number]
        ? MarcRecord.UNUSED
        : control ? MarcRecord.CONTROL + number : number;
  }

  static int number(String tag) {
    byte[] bytes = tag.getBytes(StandardCharsets.UTF_8);
    return bytes.length == MarcOriginal.TAG_BYTES
        ? Iso2709Layout.number(bytes, 0, bytes.length)
        : -1;
  }
}
