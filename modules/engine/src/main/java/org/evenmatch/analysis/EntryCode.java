package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.task.TaskContext;

/**
 * The two codes in which a job's entries are written, as packed models. They are trained on a
 * {@link CodeSample}. Records unlike it take more bytes, but are written just as exactly.
 *
 * @param ratio the bytes of code for a byte of a body
 * @param bodyBytes the code of the mean sampled record's body
 * @param keysARecord the keys of that record
 */
public record EntryCode(
    byte[] keys, byte[] bodies, double ratio, double bodyBytes, double keysARecord) {
  /** If keys go first, a body is still written about so often: kept once, and then asked for. */
  private static final double COPIES_WITH_KEYS_FIRST = 2;

  /** For each key, the second count and the requests cost as much as moving so many bytes. */
  private static final int BYTES_A_ROUND_TRIP = 48;

  private static final int HEAP_BYTES = 4 << 20;

  /** More contexts of two bytes gain little, and outgrow the processor's cache. */
  private static final int BODY_PAIRS = 160;

  private static final int KEY_PAIRS = 16;

  /** The codes, ready to use. */
  record Tables(PrefixCode keys, PrefixCode bodies) {}

  public static EntryCode train(List<CodeSample> samples) {
    SymbolCounts keys = new SymbolCounts();
    SymbolCounts bodies = new SymbolCounts();
    for (CodeSample sample : samples) {
      keys.addPacked(sample.keys());
      bodies.addPacked(sample.bodies());
    }
    SymbolCounts.Trained trained = bodies.train(BODY_PAIRS);
    double records = Math.max(1, samples.stream().mapToLong(CodeSample::records).sum());
    return new EntryCode(
        keys.train(KEY_PAIRS).model().pack(),
        trained.model().pack(),
        trained.ratio(),
        trained.ratio() * samples.stream().mapToLong(CodeSample::textBytes).sum() / records,
        samples.stream().mapToLong(CodeSample::keyCount).sum() / records);
  }

  /** Whether the copies of bodies that it saves outweigh a round trip: see {@link KeptRecords}. */
  public boolean paysToSendKeysFirst() {
    return (keysARecord - COPIES_WITH_KEYS_FIRST) * bodyBytes > keysARecord * BYTES_A_ROUND_TRIP;
  }

  /** The codes of a task's run, which are the same in all its rounds. */
  static Tables tables(TaskContext context) {
    EntryCode code = KeyLayout.of(context, KeyLayout.FIRST).code();
    return context.cached("entry-code", Tables.class, code::tables, _ -> HEAP_BYTES);
  }

  Tables tables() {
    return new Tables(
        new PrefixCode(PrefixCode.Model.unpack(keys)),
        new PrefixCode(PrefixCode.Model.unpack(bodies)));
  }
}
