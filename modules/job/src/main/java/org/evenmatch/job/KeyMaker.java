package org.evenmatch.job;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Hashes each combination of a rule's values: the rule's position and the sized values. */
public final class KeyMaker {
  static final int MAX_KEYS = 1_000_000;

  private static final int USUAL_TEXT_BYTES = 20;

  /** Takes a key's hash, with the rule and the combination of its list elements that give it. */
  public interface Visitor {
    void accept(int rule, int combination, long high, long low);
  }

  private final KeyHash hasher;
  private final int mostPerRule;
  private final BitSet truncated;
  private final Column ids;
  private final Column[][] rules;
  private long @Nullable [] rowStarts;

  /** By rule and row, the number of keys, or one past the limit. */
  private int[][] counts = {};

  KeyMaker(JobSpec job, Column ids, Column[][] rules, BitSet truncated) {
    this.truncated = truncated;
    hasher = job.keyHash();
    mostPerRule = job.truncates() ? MAX_KEYS / Math.max(1, rules.length) : MAX_KEYS + 1;
    this.ids = ids;
    this.rules = rules;
  }

  /** The keys of all rows together, without making them. */
  long count() {
    if (rowStarts == null) {
      rowStarts = countKeys();
    }
    return rowStarts[ids.rows()];
  }

  int count(int row) {
    count();
    long[] starts = Objects.requireNonNull(rowStarts);
    return (int) (starts[row + 1] - starts[row]);
  }

  /** One key's text, as {@link Keys#texts} would have it. */
  Keys.Texts text(int row, int rule, int combination) {
    ByteWriter text = new ByteWriter(Keys.MOST_TEXT_BYTES);
    write(row, rule, combination, text);
    return new Keys.Texts(
        text.array(), new int[] {0, text.size() > Keys.MOST_TEXT_BYTES ? 0 : text.size()});
  }

  /** Goes rule by rule, as the keys of one are alike and so take the same branches. */
  Keys keys() {
    int total = Math.toIntExact(count());
    long[] wideStarts = Objects.requireNonNull(rowStarts);
    int[] starts = new int[wideStarts.length];
    for (int row = 0; row < starts.length; row++) {
      starts[row] = (int) wideStarts[row];
    }
    Draft draft = new Draft(starts, total);
    for (int rule = 0; rule < rules.length; rule++) {
      draft.add(rule);
    }
    return draft.finish();
  }

  /** Visits the keys of a row rule by rule, and keeps none. */
  void forEach(int row, Visitor visitor) {
    count();
    ByteWriter text = new ByteWriter();
    for (int rule = 0; rule < rules.length; rule++) {
      for (int combination = 0; combination < counts[rule][row]; combination++) {
        Waits.checkInterrupt();
        text.truncate(0);
        write(row, rule, combination, text);
        HashValue128 hash = hasher.of(text.array(), 0, text.size());
        visitor.accept(
            rule, combination, hash.getMostSignificantBits(), hash.getLeastSignificantBits());
      }
    }
  }

  /** Keys in the making. */
  private final class Draft {
    private final Keys keys;
    private final ByteWriter texts;
    private final int[] textStarts;
    private final int[] nextKeys;

    /** The row of each text. */
    private final int[] rows;

    private int made;

    Draft(int[] starts, int total) {
      int kept = Math.min(total, Keys.MOST_TEXTS);
      texts = new ByteWriter(USUAL_TEXT_BYTES * (kept + 2));
      textStarts = new int[kept + 1];
      nextKeys = starts.clone();
      rows = new int[total + 2];
      keys =
          new Keys(
              starts,
              new int[total],
              new int[total],
              new long[total],
              new long[total],
              new int[total],
              new Keys.Texts(texts.array(), textStarts),
              new int[rules.length]);
    }

    void add(int rule) {
      int first = made;
      int end = listRows(rule);
      for (int text = first, combination = 0, last = -1; text < end; text++) {
        int row = rows[text];
        combination = (combination + 1) & ~((last - row) >> 31);
        last = row;
        addKey(rule, row, combination, text);
      }
      made = end;
      if (end - first > keys.keyedRows()[rule]) {
        sortLists(counts[rule]);
      }
    }

    Keys finish() {
      return new Keys(
          keys.rowStarts(),
          keys.rules(),
          keys.combinations(),
          keys.high(),
          keys.low(),
          keys.textNumbers(),
          new Keys.Texts(texts.array(), textStarts),
          keys.keyedRows());
    }

    /** Lists each row once for each of its keys. Up to two take no branch. */
    private int listRows(int rule) {
      int[] ofRow = counts[rule];
      int end = made;
      int keyed = 0;
      for (int row = 0; row < ofRow.length; row++) {
        rows[end] = row;
        rows[end + 1] = row;
        if (ofRow[row] > 2) {
          Arrays.fill(rows, end, end + ofRow[row], row);
        }
        end += ofRow[row];
        keyed += -ofRow[row] >>> 31;
      }
      keys.keyedRows()[rule] = keyed;
      return end;
    }

    private void addKey(int rule, int row, int combination, int text) {
      int start = texts.size();
      write(row, rule, combination, texts);
      int length = texts.size() - start;
      HashValue128 hash = hasher.of(texts.array(), start, length);
      if (length > Keys.MOST_TEXT_BYTES || text >= Keys.MOST_TEXTS) {
        texts.truncate(start);
      }
      if (text < Keys.MOST_TEXTS) {
        textStarts[text + 1] = texts.size();
      }
      int key = nextKeys[row]++;
      keys.rules()[key] = rule;
      keys.combinations()[key] = combination;
      keys.high()[key] = hash.getMostSignificantBits();
      keys.low()[key] = hash.getLeastSignificantBits();
      keys.textNumbers()[key] = text;
    }

    private void sortLists(int[] ofRow) {
      for (int row = 0; row < ofRow.length; row++) {
        int end = nextKeys[row];
        if (ofRow[row] > 2) {
          it.unimi.dsi.fastutil.Arrays.quickSort(end - ofRow[row], end, keys::compare, keys::swap);
        } else if (ofRow[row] == 2 && keys.compare(end - 2, end - 1) > 0) {
          keys.swap(end - 2, end - 1);
        }
      }
    }
  }

  List<String> values(int row, int rule, int combination) {
    List<String> values = new ArrayList<>();
    for (Column field : rules[rule]) {
      values.add(
          field.text(field.rowStarts()[row] + element(row, rule, combination, values.size())));
    }
    return values;
  }

  /** Which of its values a rule's field gives to a combination. */
  int element(int row, int rule, int combination, int field) {
    int rest = combination;
    for (int before = 0; before < field; before++) {
      rest /= rules[rule][before].count(row);
    }
    return rest % rules[rule][field].count(row);
  }

  private long[] countKeys() {
    counts = Arrays.stream(rules).map(this::combinations).toArray(int[][]::new);
    long[] rowStarts = new long[ids.rows() + 1];
    for (int row = 0; row < ids.rows(); row++) {
      long count = 0;
      for (int[] ofRule : counts) {
        count += ofRule[row];
      }
      if (count > MAX_KEYS) {
        throw Failure.badInput(
            "record '%s' has more than %d blocking keys, as a rule gives one for each combination of list elements; shorten its lists or block on other fields, or set 'oversized: truncate'"
                .formatted(ids.text(row), MAX_KEYS));
      }
      rowStarts[row + 1] = rowStarts[row] + count;
    }
    return rowStarts;
  }

  private int[] combinations(Column[] rule) {
    int[] products = new int[ids.rows()];
    Arrays.fill(products, 1);
    for (Column field : rule) {
      int[] starts = field.rowStarts();
      for (int row = 0; row < products.length; row++) {
        products[row] =
            (int)
                Math.min((long) products[row] * (starts[row + 1] - starts[row]), mostPerRule + 1L);
      }
    }
    for (int row = 0; row < products.length; row++) {
      if (products[row] > mostPerRule) {
        products[row] = mostPerRule;
        truncated.set(row);
      }
    }
    return products;
  }

  /** Appends the bytes that a key is the hash of. */
  private void write(int row, int rule, int combination, ByteWriter out) {
    out.writeVar(rule);
    Column[] fields = rules[rule];
    int rest = combination;
    for (int i = 0; i < fields.length; i++) {
      Column field = fields[i];
      int value = field.rowStarts()[row];
      if (i == fields.length - 1) {
        value += rest;
      } else if (rest > 0) {
        value += rest % field.count(row);
        rest /= field.count(row);
      }
      out.writeVar(field.length(value));
      out.writeValue(field.bytes(), field.start(value), field.length(value));
    }
  }

  /** The key whose bytes, as in {@link Keys#texts}, start this array. */
  public static HashValue128 hash(JobSpec job, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    for (int left = job.blocking().get(in.readVarInt()).size(); left > 0; left--) {
      in.skip(in.readVarInt());
    }
    return job.keyHash().of(bytes, 0, in.position());
  }
}
