package org.evenmatch.analysis;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Waits;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries of a part's wide records. Its inputs are those records, as the keys stage kept
 * them, and the answers to their {@link Probes}.
 */
public record WideEntryWork(int part, int buckets, int widePartition, Probes probes)
    implements Work<WideEntryWork.Summary> {
  /** The entries that were written, and the answers that were used. */
  public record Summary(Checksum entries, long bytes, Checksum answers) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    Sender sender = new Sender(context);
    context
        .input(0)
        .read(
            widePartition,
            in -> {
              while (in.hasMore()) {
                sender.read(in);
              }
              context.progress(0);
            });
    return new Summary(sender.entries.build(), sender.bytes, sender.answers.used());
  }

  private final class Sender {
    final TaskContext.PartitionWriter output;
    final ProbeAnswers answers;
    final Checksum.Builder entries = new Checksum.Builder();
    final ByteWriter entry = new ByteWriter();
    final ByteWriter brought = new ByteWriter();
    final ByteWriter body = new ByteWriter();
    final ByteWriter keys = new ByteWriter();
    final KeyCodec key = new KeyCodec();
    final ByteWriter text = new ByteWriter();
    final ByteWriter shortened = new ByteWriter();
    final PrefixCode code;
    final MembersBuilder decoded;
    long bytes;
    long keysBefore;
    @Nullable WideRecord current;

    Sender(TaskContext context) {
      output = context.output(buckets);
      code = EntryCode.tables(context).bodies();
      decoded = new MembersBuilder(context);
      answers = new ProbeAnswers(context, context.input(1), probes);
    }

    /** Reads a record's head, or its next key. */
    void read(ByteReader in) {
      if (current == null) {
        current = new WideRecord(in);
      } else if (current.sendNext(in)) {
        current = null;
      }
    }

    /** The record in hand. Of its keys it holds only those that a later entry may bring along. */
    private final class WideRecord {
      private final int bigKeys;
      private final int[] starts;
      private final long bodyHash;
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
        bodyHash = EntryFormat.bodyHash(body.array(), 0, body.size());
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
            hash = EntryFormat.bodyHash(sent.array(), 0, sent.size());
          }
          makeEntry(keys.array(), starts, position, earlier, sent);
          output.write(bucket, entry.array(), 0, entry.size());
          entries.add(EntryFormat.digest(key.low(), hash));
          bytes += entry.size();
        }
        return ++position == starts.length - 1;
      }
    }

    private ByteWriter shorten(Members record, ByteReader choice) {
      BodyCodec.text(record.ids(), SettledLists.choose(record.fields(), 0, choice), 0, null, text);
      shortened.truncate(0);
      code.write(text, 0, shortened);
      return shortened;
    }

    private void makeEntry(
        byte[] keys, int[] starts, int position, int[] earlier, ByteWriter sent) {
      brought.truncate(0);
      int last = -1;
      for (int other : earlier) {
        last = brought.size();
        brought.writeValue(keys, starts[other], starts[other + 1] - starts[other]);
      }
      EntryFormat.write(keys, starts[position], brought.array(), last, sent, entry);
    }
  }
}
