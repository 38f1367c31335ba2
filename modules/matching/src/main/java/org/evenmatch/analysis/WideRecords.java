package org.evenmatch.analysis;

import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Sends a part's wide records, as the keys stage kept them, by the answers to their probes. */
final class WideRecords {
  private final TaskContext.PartitionWriter output;
  private final int part;
  private final Probes probes;
  private final ProbeAnswers answers;
  private final Checksum.Builder entries;
  private final ByteWriter entry = new ByteWriter();
  private final ByteWriter brought = new ByteWriter();
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter keys = new ByteWriter();
  private final KeyCodec key = new KeyCodec();
  private final ByteWriter shortened = new ByteWriter();
  private final BodyCode code;
  private final BodyCode.Writer bodies;
  private final MembersBuilder decoded;
  private long bytes;
  private long keysBefore;
  private @Nullable WideRecord current;

  /** It adds what it sends to {@code entries}. */
  WideRecords(
      TaskContext context,
      TaskContext.PartitionWriter output,
      TaskContext.Partitions replies,
      int part,
      Probes probes,
      Checksum.Builder entries) {
    this.output = output;
    this.part = part;
    this.probes = probes;
    this.entries = entries;
    this.code = EntryCode.tables(context).bodies();
    this.bodies = code.writer();
    this.decoded = new MembersBuilder(context);
    this.answers = new ProbeAnswers(context, replies, probes);
  }

  /** Reads the next heads of records, and their keys. */
  void send(ByteReader in) {
    while (in.hasMore()) {
      if (current == null) {
        current = new WideRecord(in);
      } else if (current.sendNext(in)) {
        current = null;
      }
    }
  }

  Checksum used() {
    return answers.used();
  }

  long bytes() {
    return bytes;
  }

  /** The record in hand. Of its keys it holds only those that a later entry may bring along. */
  private final class WideRecord {
    private final int bigKeys;
    private final int[] starts;
    private final long bodyHash;
    private final byte[] mark;
    private final WideEntrySelector selector;
    private @Nullable Members members;
    private int position;

    WideRecord(ByteReader in) {
      bigKeys = in.readVarInt();
      int count = in.readVarInt();
      starts = new int[count + 1];
      keys.truncate(0);
      body.truncate(0);
      body.write(in.readSized());
      mark = in.readSized();
      bodyHash = code.hash(body.array(), 0, body.size());
      long record = Probes.record(probes.parts(), part, keysBefore);
      keysBefore += count;
      answers.turnTo(record, count);
      selector = new WideEntrySelector(record, bigKeys);
    }

    /** Returns whether that key was the last. */
    boolean sendNext(ByteReader in) {
      int bucket = in.readVarInt();
      int choice = in.position();
      boolean shortens = SettledLists.skipChoice(in);
      int size = key.read(in.array(), in.position()) - in.position();
      ByteReader answer = answers.at(position);
      int[] earlier = answer == null ? null : selector.earlierKeys(position, key.low(), answer);
      if (earlier != null || position < bigKeys) {
        keys.writeValue(in.array(), in.position(), size);
      }
      starts[position + 1] = keys.size();
      in.skip(size);
      if (earlier != null) {
        Waits.checkInterrupt();
        ByteWriter sent = body;
        long hash = bodyHash;
        if (shortens) {
          members = members != null ? members : decoded.decodeOne(body);
          sent = shorten(members, new ByteReader(in.array(), choice, in.end() - choice));
          hash = code.hash(sent.array(), 0, sent.size());
        }
        makeEntry(keys.array(), starts, position, earlier, sent, mark);
        output.write(bucket, entry.array(), 0, entry.size());
        entries.add(EntryFormat.digest(key.low(), hash));
        bytes += entry.size();
      }
      return ++position == starts.length - 1;
    }
  }

  private ByteWriter shorten(Members record, ByteReader choice) {
    shortened.truncate(0);
    bodies.write(record.ids(), SettledLists.choose(record.fields(), 0, choice), 0, null, shortened);
    return shortened;
  }

  private void makeEntry(
      byte[] keys, int[] starts, int position, int[] earlier, ByteWriter sent, byte[] mark) {
    brought.truncate(0);
    int last = -1;
    for (int other : earlier) {
      last = brought.size();
      brought.writeValue(keys, starts[other], starts[other + 1] - starts[other]);
    }
    EntryFormat.write(keys, starts[position], brought.array(), last, sent, mark, entry);
  }
}
