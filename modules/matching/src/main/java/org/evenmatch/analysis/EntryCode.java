package org.evenmatch.analysis;

import java.util.List;
import java.util.function.ToLongFunction;
import org.evenmatch.analysis.code.PairCode;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.References;
import org.evenmatch.analysis.code.SymbolCounts;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The two codes in which a job's entries are written, as packed models. They are trained on a
 * {@link CodeSample}. Records unlike it take more bytes, but are written just as exactly.
 *
 * @param references those of {@link LargeBodies}, or null if the records are small
 * @param ratio the bytes of code for a byte of a body
 * @param bodyBytes the code of the mean sampled record's body
 * @param keysARecord the keys of that record
 */
public record EntryCode(
    byte[] keys,
    byte[] bodies,
    int @Nullable [] references,
    double ratio,
    double bodyBytes,
    double keysARecord) {
  /** From this mean length of text on, time counts for more than the last bytes. */
  static final int LARGE_RECORD = 256;

  /** If keys go first, a body is still written about so often: kept once, and then asked for. */
  private static final double COPIES_WITH_KEYS_FIRST = 2;

  /** For each key, the second count and the requests cost as much as moving so many bytes. */
  private static final int BYTES_A_ROUND_TRIP = 48;

  private static final String DECISION = "entry-code";
  private static final int HEAP_BYTES = 4 << 20;

  /** More contexts of two bytes gain little, and outgrow the processor's cache. */
  private static final int BODY_PAIRS = 160;

  private static final int KEY_PAIRS = 16;

  /** The codes, ready to use. */
  record Tables(PrefixCode keys, BodyCode bodies) {}

  /** For a job that compares so many fields. */
  public static EntryCode train(List<CodeSample> samples, int fields) {
    SymbolCounts keyCounts = new SymbolCounts();
    samples.forEach(sample -> keyCounts.addPacked(sample.keys()));
    byte[] keys = keyCounts.train(KEY_PAIRS).model().pack();
    double records = Math.max(1, sum(samples, CodeSample::records));
    double text = sum(samples, CodeSample::textBytes) / records;
    double keysARecord = sum(samples, CodeSample::keyCount) / records;
    if (text < LARGE_RECORD || fields == 0) {
      SymbolCounts counts = new SymbolCounts();
      samples.forEach(sample -> counts.addPacked(sample.small()));
      SymbolCounts.Trained code = counts.train(BODY_PAIRS);
      return new EntryCode(
          keys, code.model().pack(), null, code.ratio(), code.ratio() * text, keysARecord);
    }
    PairCode.Counts counts = new PairCode.Counts();
    References references = new References();
    for (CodeSample sample : samples) {
      counts.addPacked(sample.large());
      references.addPacked(sample.references());
    }
    PairCode.Trained code = counts.train();
    double bytes = code.bytes() / records;
    return new EntryCode(
        keys, code.model(), references.choose(fields), bytes / text, bytes, keysARecord);
  }

  private static long sum(List<CodeSample> samples, ToLongFunction<CodeSample> figure) {
    return samples.stream().mapToLong(figure).sum();
  }

  /** The length of the mean sampled record's text. */
  public double textBytes() {
    return bodyBytes / ratio;
  }

  public boolean hasLargeRecords() {
    return references != null;
  }

  /** Whether the copies of bodies that it saves outweigh a round trip: see {@link KeptRecords}. */
  public boolean paysToSendKeysFirst() {
    return hasLargeRecords()
        && (keysARecord - COPIES_WITH_KEYS_FIRST) * bodyBytes > keysARecord * BYTES_A_ROUND_TRIP;
  }

  /** Makes a code known to the run's tasks, unless they have one. Returns the one that holds. */
  public EntryCode share(FlowContext flow) {
    return flow.decide(DECISION, EntryCode.class, () -> this);
  }

  /** The codes of a task's run, which are the same in all its rounds. */
  static Tables tables(TaskContext context) {
    EntryCode code = context.decision(DECISION, EntryCode.class);
    return context.cached(
        DECISION,
        Tables.class,
        () -> context.kept().get(code.name(), Tables.class, code::tables, _ -> HEAP_BYTES),
        _ -> HEAP_BYTES);
  }

  /** Equal only for the same codes, so that all rounds of a chain share their tables. */
  private String name() {
    byte[] encoded = Wire.encode(this);
    return StrongHash.of(encoded, 0, encoded.length).toString();
  }

  Tables tables() {
    PrefixCode keyCode = new PrefixCode(PrefixCode.Model.unpack(keys));
    return new Tables(
        keyCode,
        references == null
            ? new SmallBodies(new PrefixCode(PrefixCode.Model.unpack(bodies)), keyCode)
            : new LargeBodies(new PairCode(bodies), references));
  }
}
