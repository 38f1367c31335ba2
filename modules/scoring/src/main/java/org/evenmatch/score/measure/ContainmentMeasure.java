package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One value has all words of the other. Unlike other measures, it takes {@link PackedLists} among
 * its values. Of those it keeps only hashes, and a join unpacks the lists that the hashes leave.
 *
 * @param plain the overlap of words with a threshold of 1 as level 0
 * @param batchBytes about the most text that each side has unpacked at a time
 */
record ContainmentMeasure(TokenMeasure plain, long batchBytes)
    implements Measure<ContainmentMeasure.Index> {
  /** It has words if no value is packed, and otherwise hashes. */
  record Index(Dictionary values, TokenMeasure.@Nullable Index words, @Nullable WordHashes hashes) {
    WordHashes hashed() {
      return hashes != null ? hashes : WordHashes.of(values);
    }
  }

  /** Unpacked values, the lists that have each, and the next list to unpack or -1. */
  private record Batch(TokenMeasure.Index words, Postings lists, int next) {}

  @Override
  public Index index(Dictionary values) {
    for (int value = 0; value < values.size(); value++) {
      if (PackedLists.isPacked(values.bytes(), values.start(value), values.end(value))) {
        return new Index(values, null, WordHashes.of(values));
      }
    }
    return new Index(values, plain.index(values), null);
  }

  @Override
  public long heapBytes(Index index) {
    return index.words != null ? plain.heapBytes(index.words) : index.hashed().heapBytes();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void join(Index left, Index right, HitSink hits) {
    if (left.words != null && right.words != null) {
      plain.join(left.words, right.words, hits);
      return;
    }
    WordHashes one = left.hashed();
    WordHashes other = right.hashed();
    for (int list = 0; list < left.values.size(); list++) {
      int equal = right.values.find(left.values, list);
      if (equal >= 0 && one.probes().count(list) > 0) {
        hits.add(list, equal, 0);
      }
    }
    BitSet lefts = new BitSet();
    BitSet rights = left == right ? lefts : new BitSet();
    one.markContained(other, lefts, rights);
    if (left != right) {
      other.markContained(one, rights, lefts);
    }
    for (int first = lefts.nextSetBit(0); first >= 0; ) {
      Batch rows = unpack(left.values, lefts, first);
      for (int next = rights.nextSetBit(0); next >= 0; ) {
        Batch columns = left == right && next == first ? rows : unpack(right.values, rights, next);
        join(rows, columns, hits);
        next = columns.next;
      }
      first = rows.next;
    }
  }

  private void join(Batch left, Batch right, HitSink hits) {
    Postings lefts = left.lists;
    Postings rights = right.lists;
    plain.join(
        left.words,
        right.words,
        (value, other, level) -> {
          for (int i = lefts.starts()[value]; i < lefts.starts()[value + 1]; i++) {
            for (int j = rights.starts()[other]; j < rights.starts()[other + 1]; j++) {
              hits.add(lefts.members()[i], rights.members()[j], level);
            }
          }
        });
  }

  private Batch unpack(Dictionary lists, BitSet wanted, int first) {
    PackedLists.Reader reader = new PackedLists.Reader();
    Dictionary values = new Dictionary(0);
    IntArrayList ids = new IntArrayList();
    IntArrayList owners = new IntArrayList();
    int list = first;
    for (long bytes = 0; list >= 0 && bytes <= batchBytes; list = wanted.nextSetBit(list + 1)) {
      int count = reader.read(lists.bytes(), lists.start(list), lists.end(list));
      for (int value = 0; value < count; value++) {
        ids.add(values.add(reader.text(), reader.start(value), reader.start(value + 1)));
        owners.add(list);
      }
      bytes += reader.start(count) + 32L * count;
    }
    Postings ofValue = Postings.of(values.size(), ids.elements(), owners.elements(), ids.size());
    return new Batch(plain.index(values), ofValue, list);
  }

  @Override
  public double cost(double length) {
    return 0;
  }
}
