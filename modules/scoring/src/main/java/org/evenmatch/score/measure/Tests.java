package org.evenmatch.score.measure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.lanes.EditBand;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * A model's distinct tests, for one thread. A <i>test</i> is a field with a condition, or it asks
 * whether both rows have the field. Between two strips, a test gives each left row a line with a
 * bit for each right row. The tests of one field and kind are one join, however many levels use
 * them.
 */
public final class Tests {
  /** The most rows of a strip; a power of two. */
  public static final int MOST_ROWS = 4096;

  /** A line's header, and a reference to it. */
  private static final int LINE_OVERHEAD = 20;

  private record Test(int field, @Nullable Condition condition) {}

  /** Passes with a lower limit are too cheap to be worth sharing. */
  private static final int LEAST_SHARED_LIMIT = 4;

  /** Its tests come in the order of the joiner's conditions. Most are their own guest field. */
  private record Join(int field, int guest, Joiner<Object> joiner, int[] tests) {}

  /** Some rows, with an index for each join. Immutable. */
  public static final class Strip {
    private final FieldLists[] fields;
    private final @Nullable Object[] indexes;
    private long heapBytes;
    private long scratchBytes;
    private long lines;

    private Strip(FieldLists[] fields, int joins) {
      this.fields = fields;
      indexes = new Object[joins];
    }

    public long heapBytes() {
      return heapBytes;
    }

    /** See {@link org.evenmatch.score.Scorer.Rows#scratchBytes}. */
    public long scratchBytes() {
      return scratchBytes;
    }

    /** The most that its joins with so many right rows keep. */
    public long joinBytes(int columns) {
      return lines * (LINE_OVERHEAD + 8L * Lines.words(columns));
    }
  }

  private final List<Test> tests;
  private final int[][] ofComparison;
  private final List<Join> joins = new ArrayList<>();

  /** For each test, its join, or -1 for a test of presence. */
  private final int[] joinOfTest;

  /** The fields with a test that cannot take {@link PackedLists}. */
  private final BitSet plainFields = new BitSet();

  private final ListNumbering numbering = new ListNumbering();

  /** The kernels' masks take at most {@code maskBytes} beside those of {@code measures}. */
  public Tests(ScoreModel model, Measures measures, long maskBytes) {
    List<String> fields = model.fields();
    Map<Test, Integer> numbers = new LinkedHashMap<>();
    ofComparison = new int[model.comparisons().size()][];
    for (int c = 0; c < ofComparison.length; c++) {
      Comparison comparison = model.comparisons().get(c);
      List<Test> own = new ArrayList<>();
      own.add(new Test(fields.indexOf(comparison.field()), null));
      for (Comparison.Level level : comparison.levels()) {
        own.add(new Test(fields.indexOf(comparison.fieldOf(level)), level.condition()));
      }
      own.forEach(test -> numbers.putIfAbsent(test, numbers.size()));
      ofComparison[c] = own.stream().mapToInt(numbers::get).toArray();
    }
    tests = List.copyOf(numbers.keySet());
    joinOfTest = new int[tests.size()];
    Arrays.fill(joinOfTest, -1);
    Map<List<Object>, List<Condition>> kinds = new LinkedHashMap<>();
    for (Test test : tests) {
      if (test.condition != null) {
        if (!isContainment(test.condition)) {
          plainFields.set(test.field);
        }
        kinds
            .computeIfAbsent(List.of(test.field, kind(test.condition)), _ -> new ArrayList<>())
            .add(test.condition);
      }
    }
    EditJoiner.Masks masks = new EditJoiner.Masks(maskBytes);
    kinds.forEach(
        (kind, conditions) -> {
          int field = (Integer) kind.getFirst();
          conditions.sort(Tests::strictestFirst);
          int[] own =
              conditions.stream().mapToInt(each -> tests.indexOf(new Test(field, each))).toArray();
          add(new Join(field, field, erased(joiner(conditions, measures, masks, maskBytes)), own));
        });
    for (int number = 0; number < joins.size(); number++) {
      for (int test : joins.get(number).tests) {
        joinOfTest[test] = number;
      }
    }
  }

  /** Adds a join, or makes it the guest of an earlier one. */
  private void add(Join join) {
    if ((Object) join.joiner instanceof EditJoiner guest && guest.limit() >= LEAST_SHARED_LIMIT) {
      for (int number = 0; number < joins.size(); number++) {
        Join earlier = joins.get(number);
        if ((Object) earlier.joiner instanceof EditJoiner host
            && host.limit() >= guest.limit()
            && host.swaps() == guest.swaps()) {
          int[] both =
              IntStream.concat(IntStream.of(earlier.tests), IntStream.of(join.tests)).toArray();
          Joiner<Object> shared = erased(new SharedEditJoiner(host, guest));
          joins.set(number, new Join(earlier.field, join.field, shared, both));
          return;
        }
      }
    }
    joins.add(join);
  }

  /** Conditions of one kind share a join. */
  private static Object kind(Condition condition) {
    return switch (condition) {
      case Condition.TokenOverlap _ -> condition;
      case Condition.Edits edits -> List.of(edits.swaps(), edits.limit() <= EditBand.MOST_LIMIT);
      default -> condition.getClass();
    };
  }

  private static boolean isContainment(Condition condition) {
    return condition instanceof Condition.TokenOverlap(double share) && share == 1;
  }

  private static int strictestFirst(Condition one, Condition other) {
    return one instanceof Condition.Within(var distance)
        ? distance.compareTo(((Condition.Within) other).distance())
        : Comparator.comparingDouble(Measures::threshold).compare(other, one);
  }

  /** Each joiner is only ever given the indexes that its own kind made. */
  @SuppressWarnings("unchecked")
  private static Joiner<Object> erased(Joiner<?> joiner) {
    return (Joiner<Object>) joiner;
  }

  private static Joiner<?> joiner(
      List<Condition> conditions, Measures measures, EditJoiner.Masks masks, long maskBytes) {
    Measure<?> measure =
        measures.measure(conditions, IntStream.range(0, conditions.size()).toArray());
    return switch (conditions.getLast()) {
      case Condition.Exact _ -> new ExactJoiner();
      case Condition.TokenOverlap overlap when isContainment(overlap) ->
          new MeasureJoiner<>(new ContainmentMeasure((TokenMeasure) measure, maskBytes / 8), 1);
      case Condition.TokenOverlap(double share) when share > ThresholdLevels.SLACK ->
          new OverlapJoiner((TokenMeasure) measure, share);
      case Condition.Edits edits when edits.limit() <= EditBand.MOST_LIMIT ->
          new EditJoiner(
              (LevenshteinMeasure) measure,
              conditions.stream().mapToInt(c -> ((Condition.Edits) c).limit()).toArray(),
              masks);
      default -> new MeasureJoiner<>(measure, conditions.size());
    };
  }

  public int size() {
    return tests.size();
  }

  /** For each comparison, the test of its field's presence, and then that of each level. */
  public int[][] ofComparisons() {
    return ofComparison;
  }

  /** The same rows as {@link #index} wants them: long lists are packed where their tests allow. */
  public Column[] pack(Column[] columns) {
    Column[] packed = new Column[columns.length];
    for (int field = 0; field < packed.length; field++) {
      packed[field] =
          plainFields.get(field)
              ? PackedLists.unpack(columns[field])
              : PackedLists.pack(columns[field]);
    }
    return packed;
  }

  public Strip index(Column[] columns, int firstRow, int rows) {
    FieldLists[] fields = new FieldLists[columns.length];
    FieldLists absent = numbering.number(Column.missing(rows), 0, rows);
    Strip strip = new Strip(fields, joins.size());
    for (int field = 0; field < fields.length; field++) {
      int[] starts = columns[field].rowStarts();
      if (starts[firstRow] == starts[firstRow + rows]) {
        fields[field] = absent;
      } else {
        fields[field] = numbering.number(columns[field], firstRow, rows);
        strip.heapBytes += fields[field].heapBytes();
      }
    }
    for (int number = 0; number < joins.size(); number++) {
      Join join = joins.get(number);
      if (fields[join.field].values.size() + fields[join.guest].values.size() > 0) {
        Object index = join.joiner.index(fields[join.field], fields[join.guest]);
        strip.indexes[number] = index;
        strip.heapBytes += join.joiner.heapBytes(index);
        strip.scratchBytes = Math.max(strip.scratchBytes, join.joiner.scratchBytes(index));
        strip.lines += join.joiner.keptLines(index);
      }
    }
    return strip;
  }

  /** About the nanoseconds a pair that the joins take between strips like these rows. */
  public double cost(Column[] columns, int firstRow, int rows) {
    Map<Integer, FieldLists> fields = new HashMap<>();
    return joins.stream()
        .filter(join -> !((Object) join.joiner instanceof ExactJoiner))
        .mapToDouble(
            join ->
                join.joiner.cost(
                    fields.computeIfAbsent(
                        join.field, field -> numbering.number(columns[field], firstRow, rows))))
        .sum();
  }

  /** Nothing is joined until a test is asked for. */
  public Joined between(Strip left, Strip right) {
    return new Joined(left, right);
  }

  /** The tests between two strips. */
  public final class Joined {
    private final Strip left;
    private final Strip right;
    private final Joiner.@Nullable ValueLines[] joined = new Joiner.ValueLines[tests.size()];

    private Joined(Strip left, Strip right) {
      this.left = left;
      this.right = right;
    }

    /** A test's lines, or null if none has a bit. */
    public @Nullable TestLines of(int test) {
      FieldLists rows = left.fields[tests.get(test).field];
      FieldLists columns = right.fields[tests.get(test).field];
      if (rows.values.size() == 0 || columns.values.size() == 0) {
        return null;
      }
      return new TestLines(rows, columns, joinOfTest[test] < 0 ? null : join(test));
    }

    private Joiner.ValueLines join(int test) {
      if (joined[test] == null) {
        int number = joinOfTest[test];
        Join join = joins.get(number);
        Joiner.ValueLines[] lines =
            join.joiner.join(
                Objects.requireNonNull(left.indexes[number]),
                Objects.requireNonNull(right.indexes[number]));
        for (int i = 0; i < lines.length; i++) {
          joined[join.tests[i]] = lines[i];
        }
      }
      return Objects.requireNonNull(joined[test]);
    }
  }
}
