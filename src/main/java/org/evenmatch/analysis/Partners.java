package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;

/**
 * Chooses the entries of a part's records from the answers to their {@link Probes}.
 *
 * <p>Two members of a block leave their pair to an earlier key if both bring it along. Of the small
 * blocks that they share, both know the first, so that one is enough. Large blocks' keys always
 * come along. A record stays away from a small block if it has met all its members before.
 */
final class Partners implements EntryWriter.Chooser {
  private static final int NONE = -1;
  private static final int USUAL_PARTNERS = 256;

  /** Answers with their index, over their own bytes. */
  private static final int HEAP_A_BYTE = 3;

  private final TaskContext context;
  private final Probes probes;

  // The answers of one partition, linked into a list for each record.
  private final List<byte[]> chunks = new ArrayList<>();
  private final LongArrayList places = new LongArrayList();
  private final IntArrayList next = new IntArrayList();
  private final int[] firstOfRecord;

  // For the record in hand: the answer for each key, and the key at which it first met each
  // partner.
  private final IntArrayList answerOfKey = new IntArrayList();
  private final Long2IntOpenHashMap metAt = new Long2IntOpenHashMap(USUAL_PARTNERS, 0.5f);
  private final BitSet large = new BitSet();
  private final BitSet sent = new BitSet();
  private final BitSet earlier = new BitSet();

  private long record;
  private long count;
  private long digest;

  Partners(TaskContext context, Probes probes, int part) {
    this.context = context;
    this.probes = probes;
    this.firstOfRecord = new int[probes.span()];
    this.record = probes.firstRecord(part);
    metAt.defaultReturnValue(NONE);
  }

  Probes.Sum used() {
    return new Probes.Sum(count, digest);
  }

  @Override
  public void choose(int keys, EntryWriter.Entry entries) {
    findAnswers(keys);
    metAt.clear();
    metAt.trim(USUAL_PARTNERS);
    large.clear();
    sent.clear();
    for (int key = 0; key < keys; key++) {
      int answer = answerOfKey.getInt(key);
      if (answer != NONE && attends(key, reader(answer))) {
        entries.send(key, earlier);
        sent.set(key);
      }
    }
    record++;
  }

  /** Whether the record goes to a key's block. If so, {@link #earlier} has what it brings along. */
  private boolean attends(int key, ByteReader answer) {
    count++;
    digest += Probes.digest(record, answer.readVarInt());
    int end = answer.readVarInt() + answer.position();
    earlier.clear();
    if (answer.position() == end) {
      earlier.or(sent);
      large.set(key);
      return true;
    }
    earlier.or(large);
    boolean meetsSomeone = false;
    while (answer.position() < end) {
      long partner = answer.readVar();
      if (partner != record) {
        int met = metAt.putIfAbsent(partner, key);
        if (met == NONE) {
          meetsSomeone = true;
        } else {
          earlier.set(met);
        }
      }
    }
    return meetsSomeone;
  }

  private void findAnswers(int keys) {
    int offset = (int) (record % probes.span());
    if (offset == 0) {
      load(probes.partitionOf(record));
    }
    answerOfKey.size(keys);
    Arrays.fill(answerOfKey.elements(), 0, keys, NONE);
    for (int answer = firstOfRecord[offset]; answer != NONE; answer = next.getInt(answer)) {
      answerOfKey.set(reader(answer).readVarInt(), answer);
    }
  }

  /** An answer, from its position on. */
  private ByteReader reader(int answer) {
    long place = places.getLong(answer);
    ByteReader in = new ByteReader(chunks.get((int) (place >>> 32)));
    in.skip((int) place);
    return in;
  }

  private void load(int partition) {
    chunks.clear();
    places.clear();
    next.clear();
    Arrays.fill(firstOfRecord, NONE);
    long[] bytes = {0};
    context
        .input(0)
        .read(
            partition,
            in -> {
              bytes[0] += in.end() - in.position();
              context.needs(HEAP_A_BYTE * bytes[0]);
              index(in, (long) partition * probes.span());
            });
  }

  private void index(ByteReader in, long firstRecord) {
    while (in.hasMore()) {
      int offset = (int) (in.readVar() - firstRecord);
      next.add(firstOfRecord[offset]);
      firstOfRecord[offset] = places.size();
      places.add((long) chunks.size() << 32 | in.position());
      in.readVarInt();
      in.skip(in.readVarInt());
    }
    chunks.add(in.array());
  }
}
