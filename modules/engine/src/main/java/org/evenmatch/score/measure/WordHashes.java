package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Utf8;

/**
 * Hashes of the words in a dictionary of {@link PackedLists}. They only rule lists out. Immutable.
 *
 * @param words the hashes of each list's words
 * @param probes for each list, the hash of one word of each of its values
 * @param filter has all of {@code words}
 */
record WordHashes(Dictionary lists, Postings words, Postings probes, HashFilter filter) {
  /** A value's probe is its longest word that no more lists have than this, or else its rarest. */
  private static final int RARE = 8;

  private static final int NO_LIST = -2;
  private static final int SEVERAL_LISTS = -3;

  static WordHashes of(Dictionary lists) {
    Hasher hasher = new Hasher(lists);
    int[] wordStarts = new int[lists.size() + 1];
    int[] probeStarts = new int[lists.size() + 1];
    for (int list = 0; list < lists.size(); list++) {
      hasher.add(list);
      wordStarts[list + 1] = hasher.words.size();
      probeStarts[list + 1] = hasher.probes.size();
    }
    int[] words = hasher.words.toIntArray();
    int[] probes = hasher.probes.toIntArray();
    HashFilter filter = new HashFilter(words.length);
    hasher.counts = new byte[Integer.highestOneBit(2 * words.length + 1)];
    for (int hash : words) {
      filter.add(hash);
      hasher.count(hash);
    }
    for (int list = 0; list < lists.size(); list++) {
      hasher.replaceCommon(list, probes, probeStarts[list], probeStarts[list + 1]);
    }
    return new WordHashes(
        lists, new Postings(wordStarts, words), new Postings(probeStarts, probes), filter);
  }

  /**
   * Marks the lists here that may have a value within a value of {@code wholes}, and the lists
   * there that may have the latter. A list's meeting with an equal list marks neither.
   */
  @SuppressWarnings("ReferenceEquality")
void markContained(WordHashes wholes, BitSet own, BitSet ofWholes) {
HashFilter elsewhere = wholes == this ? repeated() : wholes.filter;
    IntArrayList passed = new IntArrayList();
    for (int list = 0; list < lists.size(); list++) {
      for (int at = probes.starts()[list]; at < probes.starts()[list + 1]; at++) {
        if (elsewhere.mayHave(probes.members()[at])) {
          passed.add(probes.members()[at]);
          passed.add(list);
        }
      }
    }
    Int2IntOpenHashMap owners = new Int2IntOpenHashMap(passed.size() / 2);
    HashFilter sought = new HashFilter(passed.size());
    for (int i = 0; i < passed.size(); i += 2) {
      int hash = passed.getInt(i);
      int list = passed.getInt(i + 1);
      owners.put(hash, owners.getOrDefault(hash, list) == list ? list : SEVERAL_LISTS);
      sought.add(hash);
    }
    IntOpenHashSet found = wholes.find(sought, owners, lists, ofWholes);
    for (int i = 0; i < passed.size(); i += 2) {
      if (found.contains(passed.getInt(i))) {
        own.set(passed.getInt(i + 1));
      }
    }
  }

  private HashFilter repeated() {
HashFilter once = new HashFilter(words.members().length);
HashFilter twice = new HashFilter(words.members().length / 4);
for (int hash : words.members()) {
(once.mayHave(hash) ? twice : once).add(hash);
}
return twice;
}

/** Marks the lists that have a hash of an unequal other list, and returns those hashes. */
  private IntOpenHashSet find(
      HashFilter sought, Int2IntOpenHashMap owners, Dictionary others, BitSet marks) {
    IntOpenHashSet found = new IntOpenHashSet();
    for (int list = 0; list < lists.size(); list++) {
      int equal = others.find(lists, list);
      for (int at = words.starts()[list]; at < words.starts()[list + 1]; at++) {
        int hash = words.members()[at];
        int owner = sought.mayHave(hash) ? owners.getOrDefault(hash, NO_LIST) : NO_LIST;
        if (owner != NO_LIST && owner != equal) {
          found.add(hash);
          marks.set(list);
        }
      }
    }
    return found;
  }

  long heapBytes() {
    return words.heapBytes() + probes.heapBytes() + filter.heapBytes();
  }

  /** Like {@link TokenMeasure}, it splits the text after a first word only if that is new. */
  private static final class Hasher {
    private static final long NO_WORD = Long.MAX_VALUE;

    final IntArrayList words;
    final IntArrayList probes;

    /** At least how many lists have a hash, by its low bits. */
    byte[] counts = {0};

    private final Dictionary lists;
    private final PackedLists.Reader values = new PackedLists.Reader();

    Hasher(Dictionary lists) {
      this.lists = lists;
      int expected = lists.start(lists.size()) / 10;
      words = new IntArrayList(expected);
      probes = new IntArrayList(expected);
    }

    void add(int list) {
      Waits.checkInterrupt();
      int count = values.read(lists.bytes(), lists.start(list), lists.end(list));
      byte[] text = values.text();
      long ofTail = NO_WORD;
      for (int value = 0, tailStart = 0, tailEnd = 0; value < count; value++) {
        int to = values.start(value + 1);
        int end = TokenMeasure.nextSpace(text, values.start(value), to);
        if (end < to && !Arrays.equals(text, end, to, text, tailStart, tailEnd)) {
          tailStart = end;
          tailEnd = to;
          ofTail = addTail(text, end, to);
        }
        long best = Math.min(addWord(text, values.start(value), end), end < to ? ofTail : NO_WORD);
        if (best != NO_WORD) {
          probes.add((int) best);
        }
      }
    }

    void count(int hash) {
      counts[hash & (counts.length - 1)] = (byte) Math.min(Byte.MAX_VALUE, countOf(hash) + 1);
    }

    /** Chooses a list's probes again if the counts show that one is common. */
    void replaceCommon(int list, int[] chosen, int from, int to) {
      int most = 0;
      for (int at = from; at < to; at++) {
        most = Math.max(most, countOf(chosen[at]));
      }
      if (most > RARE) {
        words.clear();
        probes.clear();
        add(list);
        probes.getElements(0, chosen, from, to - from);
      }
    }

    private int countOf(int hash) {
      return counts[hash & (counts.length - 1)];
    }

    private long addTail(byte[] text, int from, int to) {
      long best = NO_WORD;
      for (int end = from; end < to; ) {
        int start = end + Utf8.width(text[end]);
        end = TokenMeasure.nextSpace(text, start, to);
        best = Math.min(best, addWord(text, start, end));
      }
      return best;
    }

    /** Returns the word's hash under its rank as a probe, of which the lowest is best. */
    private long addWord(byte[] text, int from, int to) {
      if (from >= to) {
        return NO_WORD;
      }
      int hash = Dictionary.hash(text, from, to);
      words.add(hash);
      long rank = countOf(hash) > RARE ? countOf(hash) : from - to;
      return rank << Integer.SIZE | Integer.toUnsignedLong(hash);
    }
  }
}
