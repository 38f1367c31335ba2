package org.evenmatch.job;

import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Puts fields' values together with spaces between them. Lists give every combination. */
final class FieldJoiner {
  static final int MAX_COMBINATIONS = 1000;

  /** Joins may build on joins, so without a limit a value could double at each. */
  static final int MAX_BYTES = 1 << 20;

  private FieldJoiner() {}

  /**
   * Asks for a row's id only to refuse it.
   *
   * @param truncated if not null, a row keeps what fits the limits instead, and is noted here
   */
  static Column join(
      String name, IntFunction<String> ids, Column[] inputs, @Nullable BitSet truncated) {
    boolean truncates = truncated != null;
    int values = 0;
    long byteSize = 0;
    for (Column input : inputs) {
      values = Math.max(values, input.values());
      byteSize += input.byteSize() + input.values();
    }
    FieldBuilder field =
        new FieldBuilder(inputs[0].rows(), values, (int) Math.min(byteSize, MAX_BYTES));
    ByteWriter value = field.bytes();
    for (int row = 0; row < inputs[0].rows(); row++) {
      long combinations = 1;
      int longest = 0;
      for (Column input : inputs) {
        combinations = Math.min(MAX_COMBINATIONS + 1, combinations * input.count(row));
        longest = Math.max(longest, input.count(row));
      }
      boolean tooMany = combinations > MAX_COMBINATIONS;
      combinations = truncates ? Math.min(combinations, MAX_COMBINATIONS) : combinations;
      long bytes = 0;
      for (int combination = 0; combination < combinations && bytes <= MAX_BYTES; combination++) {
        int start = value.size();
        int rest = combination;
        for (Column input : inputs) {
          int element = input.rowStarts()[row];
          if (rest > 0) {
            element += rest % input.count(row);
            rest /= input.count(row);
          }
          int length = fitting(input, element, MAX_BYTES - bytes);
          bytes += input.length(element);
          if (!truncates && (combinations > MAX_COMBINATIONS || bytes > MAX_BYTES)) {
            throw Failure.badInput(
                "the field '%s' would give the record '%s' more than %d values or 1 MiB; join fields with fewer or shorter values, or set 'oversized: truncate'"
                    .formatted(name, ids.apply(row), MAX_COMBINATIONS));
          }
          value.writeValue(input.bytes(), input.start(element), length);
          value.writeByte(' ');
        }
        // Only a first value is kept cut, as a short stump could equal another record's value.
        value.truncate(bytes > MAX_BYTES && combination > 0 ? start : value.size() - 1);
        if (combinations == longest && longest < MAX_COMBINATIONS && bytes <= MAX_BYTES) {
          // The values of one list stay distinct.
          field.endNewValue();
        } else {
          field.endValue();
        }
      }
      field.endRow();
      if (truncated != null && (tooMany || bytes > MAX_BYTES)) {
        truncated.set(row);
      }
    }
    return field.build();
  }

  /**
   * Keeps each row's values that fit, or else the start of its first, and notes the rows that have
   * more.
   *
   * @param perValue whether the limit holds for each value, and not for a row's together
   */
  static Column truncate(Column input, int mostBytes, boolean perValue, BitSet truncated) {
    int[] firsts = input.rowStarts();
    boolean any = false;
    for (int row = 0; input.byteSize() > mostBytes && row < input.rows(); row++) {
      if (input.start(firsts[row + 1]) - input.start(firsts[row]) > mostBytes
          && (!perValue
              || IntStream.range(firsts[row], firsts[row + 1])
                  .anyMatch(value -> input.length(value) > mostBytes))) {
        truncated.set(row);
        any = true;
      }
    }
    if (!any) {
      return input;
    }
    FieldBuilder kept = new FieldBuilder(input.rows(), input.values(), mostBytes);
    for (int row = 0; row < input.rows(); row++) {
      for (int value = firsts[row]; value < firsts[row + 1]; value++) {
        int room = mostBytes - (perValue ? 0 : input.start(value) - input.start(firsts[row]));
        if (value == firsts[row] || input.length(value) <= room) {
          kept.add(input.bytes(), input.start(value), fitting(input, value, room));
        }
      }
      kept.endRow();
    }
    return kept.build();
  }

  /** The bytes of a value's whole characters that fit. */
  private static int fitting(Column input, int element, long room) {
    if (input.length(element) <= room) {
      return input.length(element);
    }
    int length = (int) Math.max(0, room);
    while (length > 0 && (input.bytes()[input.start(element) + length] & 0xC0) == 0x80) {
      length--;
    }
    return length;
  }
}
