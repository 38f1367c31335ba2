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
  private static final int WHOLE = -1;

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
                sender.send(in);
                context.progress(0);
              }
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
    final KeyCodec key = new KeyCodec();
    final ByteWriter text = new ByteWriter();
    final ByteWriter shortened = new ByteWriter();
    final PrefixCode code;
    final MembersBuilder decoded;
    long bytes;
    long keysBefore;

    Sender(TaskContext context) {
      output = context.output(buckets);
      code = EntryCode.tables(context).bodies();
      decoded = new MembersBuilder(context);
      answers = new ProbeAnswers(context, context.input(1), probes);
    }

    void send(ByteReader in) {
      int bigKeys = in.readVarInt();
      int[] bucketOf = new int[in.readVarInt()];
      int[] choices = new int[bucketOf.length];
      for (int position = 0; position < bucketOf.length; position++) {
        bucketOf[position] = in.readVarInt();
        int choice = in.position();
        choices[position] = SettledLists.skipChoice(in) ? choice : WHOLE;
      }
      byte[] keys = in.readSized();
      body.truncate(0);
      body.write(in.readSized());
      int count = bucketOf.length;
      int[] starts = new int[count + 1];
      long record = Probes.record(probes.parts(), part, keysBefore);
      keysBefore += count;
      long bodyHash = EntryFormat.bodyHash(body.array(), 0, body.size());
      Members members = null;
      @Nullable ByteReader[] answered = answers.of(record, count);
      WideEntrySelector selector = new WideEntrySelector(record, bigKeys);
      for (int position = 0; position < count; position++) {
        starts[position + 1] = key.read(keys, starts[position]);
        ByteReader answer = answered[position];
        int[] earlier = answer == null ? null : selector.earlierKeys(position, key.low(), answer);
        if (earlier != null) {
          Waits.checkInterrupt();
          ByteWriter sent = body;
          if (choices[position] != WHOLE) {
            members = members != null ? members : decoded.decodeOne(body);
            sent =
                shorten(
                    members,
                    new ByteReader(in.array(), choices[position], in.end() - choices[position]));
          }
          makeEntry(keys, starts, position, earlier, sent);
          output.write(bucketOf[position], entry.array(), 0, entry.size());
          entries.add(
              EntryFormat.digest(
                  key.low(),
                  choices[position] == WHOLE
                      ? bodyHash
                      : EntryFormat.bodyHash(sent.array(), 0, sent.size())));
          bytes += entry.size();
        }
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
