package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of the words in a dictionary of {@link PackedLists}. They only rule lists out. Immutable.
 *
 * @param words the hashes of each list's words
 * @param probes for each list, the hash of one word of each of its values
 * @param seconds for each probe, the low bits of the hash of another of the value's words, if any
 * @param filter has all of {@code words}
 */
record WordHashes(
    Dictionary lists, Postings words, Postings probes, char[] seconds, HashFilter filter) {
  /** A value's probe is its longest word that no more lists have than this, or else its rarest. */
  private static final int RARE = 8;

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
        lists,
        new Postings(wordStarts, words),
        new Postings(probeStarts, probes),
        hasher.seconds.toCharArray(),
        filter);
  }

  /**
   * Marks the lists here that may have a value within a value of {@code wholes}, and the lists
   * there that may have the latter. A list's meeting with an equal list marks neither.
   */
  @SuppressWarnings("ReferenceEquality")
  void markContained(WordHashes wholes, BitSet own, BitSet ofWholes) {
    HashFilter elsewhere = wholes == this ? repeated() : wholes.filter;
    Search search = new Search(this, elsewhere);
    for (int list = 0; list < wholes.lists.size(); list++) {
      int equal = lists.find(wholes.lists, list);
      for (int at = wholes.words.starts()[list]; at < wholes.words.starts()[list + 1]; at++) {
        int hash = wholes.words.members()[at];
        if (search.sought.mayHave(hash) && search.mark(hash, wholes, list, equal, own)) {
          ofWholes.set(list);
        }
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

  private boolean mayHave(int list, char lowBits) {
    boolean found = false;
    for (int at = words.starts()[list]; !found && at < words.starts()[list + 1]; at++) {
      found = (char) words.members()[at] == lowBits;
    }
    return found;
  }

  /** The probes that pass a filter, by their hashes. */
  private static final class Search {
    /** A longer list is taken to have any second word. */
    private static final int MOST_SCANNED = 512;

    /** Links the probes with one hash. There are {@code count} from this one on. */
    private record Probe(int list, char second, int count, @Nullable Probe next) {}

    /** Stands for many probes whose lists are all marked. */
    private static final Probe MARKED = new Probe(-1, '\0', 0, null);

    final HashFilter sought;
    private final Int2ObjectOpenHashMap<Probe> byHash = new Int2ObjectOpenHashMap<>();

    Search(WordHashes parts, HashFilter filter) {
      int[] starts = parts.probes.starts();
      int[] hashes = parts.probes.members();
      for (int list = 0; list < parts.lists.size(); list++) {
        for (int at = starts[list]; at < starts[list + 1]; at++) {
          if (filter.mayHave(hashes[at])) {
            Probe next = byHash.get(hashes[at]);
            byHash.put(
                hashes[at],
                new Probe(list, parts.seconds[at], next == null ? 1 : next.count + 1, next));
          }
        }
      }
      sought = new HashFilter(2 * byHash.size());
      byHash.keySet().forEach(sought::add);
    }

    /**
     * Marks the lists, but for {@code equal}, that one word of a whole list leaves. Tells whether
     * there are any.
     */
    boolean mark(int hash, WordHashes wholes, int whole, int equal, BitSet marks) {
      Probe first = byHash.get(hash);
      if (first == null || first.count == 0) {
        return first != null;
      }
      boolean areMany = first.count > RARE;
      boolean isSure = areMany || wholes.words.count(whole) > MOST_SCANNED;
      boolean any = false;
      for (Probe probe = first; probe != null; probe = probe.next) {
        if ((areMany || probe.list != equal) && (isSure || wholes.mayHave(whole, probe.second))) {
          marks.set(probe.list);
          any = true;
        }
      }
      if (areMany) {
        byHash.put(hash, MARKED);
      }
      return any;
    }
  }

  long heapBytes() {
    return words.heapBytes() + probes.heapBytes() + filter.heapBytes();
  }

  /** Like {@link TokenMeasure}, it splits the text after a first word only if that is new. */
  private static final class Hasher {
    private static final long NO_WORD = Long.MAX_VALUE;

    final IntArrayList words;
    final IntArrayList probes;
    final CharArrayList seconds;

    /** A count-min sketch of how many lists have each hash. */
    byte[] counts = {0};

    private final Dictionary lists;
    private final PackedLists.Reader values = new PackedLists.Reader();

    Hasher(Dictionary lists) {
      this.lists = lists;
      int expected = lists.start(lists.size()) / 10;
      words = new IntArrayList(expected);
      probes = new IntArrayList(expected);
      seconds = new CharArrayList(expected);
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
        long head = addWord(text, values.start(value), end);
        long tail = end < to ? ofTail : NO_WORD;
        long best = Math.min(head, tail);
        long second = Math.max(head, tail);
        if (best != NO_WORD) {
          probes.add((int) best);
          seconds.add((char) (second == NO_WORD ? best : second));
        }
      }
    }

    void count(int hash) {
      int count = Math.min(Byte.MAX_VALUE, countOf(hash) + 1);
      int slot = hash & (counts.length - 1);
      counts[slot] = (byte) Math.max(count, counts[slot]);
      counts[otherSlot(hash)] = (byte) Math.max(count, counts[otherSlot(hash)]);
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
      return Math.min(counts[hash & (counts.length - 1)], counts[otherSlot(hash)]);
    }

    /** It lies near the first, so that both take one miss of the cache. */
    private int otherSlot(int hash) {
      return (hash ^ (hash >>> 27 | 32)) & (counts.length - 1);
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
