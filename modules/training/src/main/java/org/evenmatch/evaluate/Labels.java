package org.evenmatch.evaluate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.Failure;
import org.evenmatch.evaluate.LabelColumns.Kind;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.format.read.SmallTables;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * What is known about which records match: all the true pairs, some labelled pairs, or each
 * record's true entity. Their ids are numbered from 0, and a pair is two numbers in one long.
 */
public final class Labels {
  /** The number of an id that the labels lack. */
  public static final int NONE = -1;

  /** Numbers distinct texts in the order in which they come. */
  private static final class Numbering {
    private final Map<String, Integer> numbers = new HashMap<>();
    private final List<String> texts = new ArrayList<>();

    int add(String text) {
      Integer known = numbers.putIfAbsent(text, texts.size());
      if (known != null) {
        return known;
      }
      texts.add(text);
      return texts.size() - 1;
    }
  }

  static final Set<String> YES = Set.of("1", "1.0", "true", "yes", "match");
  static final Set<String> NO = Set.of("0", "0.0", "false", "no", "non-match", "nonmatch");

  private static final Pattern NUMBER = Pattern.compile("[0-9]*[.,]?[0-9]+(e[+-]?[0-9]+)?");

  /** What an id or an entity costs in the tables, besides its characters. */
  private static final int HEAP_PER_CELL = 100;

  private interface Table {
    void read(ObjLongConsumer<List<String>> rows) throws IOException;
  }

  private final String file;
  private final List<String> sources;
  private final UnnamedLabel unnamed = new UnnamedLabel();
  private final Numbering ids = new Numbering();
  private final LongSet matches = new LongOpenHashSet();
  private final LongSet nonMatches = new LongOpenHashSet();
  private final Numbering entityNames = new Numbering();

  /** The true entity of each id. */
  private final IntList entities = new IntArrayList();

  /** The ids of the first and of the second id column. */
  private List<BitSet> sides = List.of(new BitSet(), new BitSet());

  /** The rows of true pairs, a column in each list. */
  private final List<IntList> cells = List.of(new IntArrayList(), new IntArrayList());

  private long rows;
  private final long memory;
  private final LongConsumer reserve;
  private long heapBytes;
  private List<String> header = List.of();
  private LabelColumns columns = new LabelColumns(Kind.TRUE_PAIRS, 0, 1, 1);

  /** One source goes before all ids, and two go before those of the first and second column. */
  public Labels(Path file, List<String> sources) throws IOException {
    this(file.toString(), sources, Long.MAX_VALUE, _ -> {}, rows -> SmallTables.read(file, rows));
  }

  /**
   * The same from a stream. Labels that need more than {@code memory} bytes are refused.
   *
   * @param reserve is given their {@link #heapBytes} before each row is added, and may throw
   */
  public Labels(
      String file, InputStream in, List<String> sources, long memory, LongConsumer reserve)
      throws IOException {
    this(file, sources, memory, reserve, rows -> SmallTables.read(file, in, rows));
  }

  private Labels(String file, List<String> sources, long memory, LongConsumer reserve, Table table)
      throws IOException {
    if (sources.size() > 2) {
      throw Failure.badInput("--source can be given once or twice");
    }
    this.file = file;
    this.sources = sources;
    this.memory = memory;
    this.reserve = reserve;
    table.read(this::add);
    if (rows == 0) {
      throw Failure.badInput(file + " has no rows below its header");
    }
    if (unnamed.isInDoubt(header, columns)) {
      throw inDoubt(1);
    }
    for (int side = 0;
        side < 2 && columns.kind() == Kind.TRUE_PAIRS && columns.sources().isEmpty();
        side++) {
      if (sides.get(side).cardinality() == rows && sides.get(1 - side).cardinality() < rows) {
        readAsEntitiesOrRefuse(side, 1 - side);
      }
    }
    for (int entity = 0; entity < entityNames.texts.size(); entity++) {
      String name = entityNames.texts.get(entity);
      if (meansMissing(name) || marksNoise(name)) {
        requireOwnName(entity, name);
      }
    }
  }

  /** About how much of the heap the labels take. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Clustering tools give -1 to each record that is in no cluster. */
  private boolean marksNoise(String entity) {
    return (entity.equals("-1") || entity.equals("-1.0"))
        && !entityNames.numbers.containsKey(entity.replace('1', '2'));
  }

  /** An entity with such a name has one record, or is named after a member. */
  private void requireOwnName(int entity, String name) {
    List<String> members =
        IntStream.range(0, size())
            .filter(id -> entity(id) == entity)
            .mapToObj(id -> local(id(id)))
            .toList();
    if (members.size() > 1 && !members.contains(local(name))) {
      throw Failure.badInput(missingValue(columns.label(), name));
    }
  }

  private static boolean meansMissing(String id) {
    return RecordIds.mayMeanMissing(local(id));
  }

  static String local(String id) {
    return id.substring(id.indexOf(':') + 1);
  }

  private String missingValue(int column, String word) {
    return "%s: the column '%s' has %s for a missing value; leave those rows out, or give each record an entity of its own"
        .formatted(file, header.get(column), local(word));
  }

  /** Each id has one row, and the other values recur. Entities look so, whatever the header. */
  private void readAsEntitiesOrRefuse(int id, int other) {
    int[] beside = new int[size()];
    Arrays.fill(beside, NONE);
    for (int row = 0; row < rows; row++) {
      beside[cells.get(id).getInt(row)] = cells.get(other).getInt(row);
    }
    if (sides.get(other).stream().allMatch(entity -> beside[entity] == entity)) {
      // Each entity is named after one of its records.
      columns = new LabelColumns(Kind.ENTITIES, id, other, other);
      sides = List.of(sides.get(id), sides.get(other));
      entities.addElements(0, beside);
    } else if (LabelColumns.mayNameEntities(
        header.stream().map(FieldNames::canonical).toList(), other)) {
      throw Failure.badInput(
          "%s: the column '%s' may hold entities or matching records; head the file id,entity_id or id_l,id_r"
              .formatted(file, header.get(other)));
    }
  }

  /**
   * Refuses the labels if most of the first ids of a column, or one such as NULL, name no record.
   */
  void requireKnown(int first, IntPredicate known) {
    for (int side = 0; side < sides.size(); side++) {
      BitSet checked = sides.get(side).get(0, first);
      List<String> unknown = checked.stream().filter(known.negate()).mapToObj(this::id).toList();
      Optional<String> missing = unknown.stream().filter(Labels::meansMissing).findAny();
      if (missing.isPresent()) {
        throw Failure.badInput(missingValue(columns.id(side), missing.get()));
      }
      if (2L * unknown.size() > checked.cardinality()) {
        throw Failure.badInput(
            "%s: %d of the %d ids in the column '%s' name no record of the job, such as %s; %s"
                .formatted(
                    file,
                    unknown.size(),
                    checked.cardinality(),
                    header.get(columns.id(side)),
                    Collections.min(unknown),
                    side == 1 && columns.kind() == Kind.TRUE_PAIRS
                        ? "check --source, or if they are entities, call the column entity_id"
                        : "check the data set and --source"));
      }
    }
  }

  /** Whether a record has this id, with or without its source, at the head of the first column. */
  boolean isFirstHeading(String id) {
    String heading = header.getFirst();
    return !heading.isEmpty()
        && id.endsWith(heading)
        && (id.equals(heading) || trimmed(local(id)).equals(heading));
  }

  Kind kind() {
    return columns.kind();
  }

  /** Whether they are all the true pairs, so that every other pair is a non-match. */
  public boolean coversAllPairs() {
    return kind() == Kind.TRUE_PAIRS;
  }

  /** Whether they judge only the pairs that are {@link #listed}. */
  public boolean listsPairs() {
    return kind() == Kind.LABELLED_PAIRS;
  }

  /** The number of distinct ids. */
  public int size() {
    return ids.texts.size();
  }

  int number(String id) {
    return ids.numbers.getOrDefault(id, NONE);
  }

  public String id(int number) {
    return ids.texts.get(number);
  }

  int entity(int number) {
    return entities.getInt(number);
  }

  /** Whether two records match, or null if the labels do not say. Either may be {@link #NONE}. */
  public @Nullable Boolean judge(int left, int right) {
    if (left == NONE || right == NONE) {
      return kind() == Kind.TRUE_PAIRS ? false : null;
    }
    if (kind() == Kind.ENTITIES) {
      return entity(left) == entity(right);
    }
    if (matches.contains(pair(left, right))) {
      return true;
    }
    boolean known = kind() == Kind.TRUE_PAIRS || nonMatches.contains(pair(left, right));
    return known ? false : null;
  }

  /** The number of true pairs among some of the ids. */
  long countTruePairs(IntPredicate among) {
    return kind() == Kind.ENTITIES
        ? equalPairs(IntStream.range(0, size()).filter(among).mapToLong(this::entity))
        : listed(true).filter(pair -> among.test(left(pair)) && among.test(right(pair))).count();
  }

  public LongStream truePairs() {
    if (kind() != Kind.ENTITIES) {
      return listed(true);
    }
    long[] byEntity =
        IntStream.range(0, size()).mapToLong(id -> (long) entity(id) << 32 | id).sorted().toArray();
    return LongStream.range(0, byEntity.length)
        .mapMulti(
            (at, pairs) -> {
              long one = byEntity[(int) at];
              for (int i = (int) at + 1; i < size() && left(byEntity[i]) == left(one); i++) {
                pairs.accept(pair(right(one), right(byEntity[i])));
              }
            });
  }

  /** The pairs that the rows give this label. */
  public LongStream listed(boolean match) {
    return (match ? matches : nonMatches).longStream();
  }

  public static long pair(int one, int other) {
    return (long) Math.min(one, other) << 32 | Math.max(one, other);
  }

  public static int left(long pair) {
    return (int) (pair >> 32);
  }

  public static int right(long pair) {
    return (int) pair;
  }

  /** The number of pairs of equal values. */
  static long equalPairs(LongStream values) {
    long[] sorted = values.sorted().toArray();
    long pairs = 0;
    for (int i = 1, run = 0; i < sorted.length; i++) {
      run = sorted[i] == sorted[i - 1] ? run + 1 : 0;
      pairs += run;
    }
    return pairs;
  }

  private void add(List<String> row, long line) {
    if (header.isEmpty()) {
      readHeader(row, line);
      return;
    }
    if (row.size() != header.size()) {
      throw bad(line, "the row has " + row.size() + " values but the header has " + header.size());
    }
    unnamed.add(row, columns);
    rows++;
    for (String cell : row) {
      heapBytes += HEAP_PER_CELL + cell.length();
    }
    if (heapBytes > memory) {
      throw bad(line, "the labels do not fit in the node's memory; send fewer rows");
    }
    reserve.accept(heapBytes);
    int first = addId(row, 0, line);
    if (columns.kind() == Kind.ENTITIES) {
      int entity = entityNames.add(cell(row, columns.label(), line));
      if (first == entities.size()) {
        entities.add(entity);
      } else if (entity(first) != entity) {
        throw bad(line, "an earlier line gives " + id(first) + " another entity");
      }
      return;
    }
    int second = addId(row, 1, line);
    if (columns.kind() == Kind.TRUE_PAIRS) {
      cells.getFirst().add(first);
      cells.getLast().add(second);
    }
    boolean match = columns.kind() == Kind.TRUE_PAIRS || label(row.get(columns.label()), line);
    // A record is never paired with itself.
    if (first == second) {
      return;
    }
    (match ? matches : nonMatches).add(pair(first, second));
    if ((match ? nonMatches : matches).contains(pair(first, second))) {
      throw bad(line, "an earlier line gives this pair the other label");
    }
  }

  private void readHeader(List<String> row, long line) {
    List<String> names = new ArrayList<>(row.stream().map(FieldNames::canonical).toList());
    // Spreadsheets end rows with separators for cells that were once used.
    while (names.getLast().isEmpty()) {
      names.removeLast();
    }
    if (names.size() < 2 || (names.subList(0, 2).contains("") && !LabelColumns.isSplinks(names))) {
      throw bad(
          line,
          "the first row must be a header that starts with two id columns, or an id and an entity_id");
    }
    header = row;
    columns = LabelColumns.of(names).orElseThrow(() -> inDoubt(line));
    if (columns.kind() == Kind.ENTITIES && sources.stream().distinct().count() > 1) {
      throw Failure.badInput(
          "%s: two sources need pairs of ids, but the column '%s' is named like entities; head the file id_l,id_r, or give one source at most"
              .formatted(file, row.get(columns.label())));
    }
    if (!columns.sources().isEmpty() && !sources.isEmpty()) {
      throw Failure.badInput(
          "%s names its sources in the column '%s'; give no source beside it"
              .formatted(file, row.get(columns.sources().getFirst())));
    }
    String label = names.get(columns.label());
    if (columns.kind() == Kind.LABELLED_PAIRS
        && !LabelColumns.LABELS.contains(label)
        && (YES.contains(label) || NO.contains(label))) {
      throw noHeader();
    }
  }

  private Failure inDoubt(long line) {
    return bad(line, "the ids or the label are in doubt; call the columns id_l,id_r,label");
  }

  Failure noHeader() {
    return Failure.badInput(file + " starts with a pair; put a header such as id_l,id_r above it");
  }

  /** An id without spaces around it or its source, as a file may have one after each comma. */
  static String trimmed(String id) {
    int local = id.indexOf(':') + 1;
    return Text.strip(id.substring(0, local)) + Text.strip(id.substring(local));
  }

  private int addId(List<String> row, int side, long line) {
    String source = sources.isEmpty() ? "" : sources.get(Math.min(side, sources.size() - 1)) + ":";
    if (!columns.sources().isEmpty()) {
      source = cell(row, columns.sources().get(side), line) + ":";
    }
    int id = ids.add(trimmed(source + cell(row, columns.id(side), line)));
    sides.get(side).set(id);
    return id;
  }

  private String cell(List<String> row, int column, long line) {
    if (Text.isBlank(row.get(column))) {
      throw bad(line, "an id is missing");
    }
    return Text.strip(row.get(column));
  }

  private boolean label(String text, long line) {
    String label = FieldNames.canonical(text);
    if (YES.contains(label) || NO.contains(label)) {
      return YES.contains(label);
    }
    String column = header.get(columns.label());
    String name = FieldNames.canonical(column);
    if (name.equals(LabelColumns.SCORE) && NUMBER.matcher(label).matches()) {
      double probability = Double.parseDouble(label.replace(',', '.'));
      if (probability <= 1) {
        return probability >= 0.5;
      }
    }
    throw bad(
        line,
        "the label '%s' in the column '%s' is not 1 or 0, true or false, yes or no%s"
            .formatted(
                text,
                column,
                LabelColumns.LABELS.contains(name)
                    ? ""
                    : "; if another column is the label, call the columns id_l,id_r,label"));
  }

  private Failure bad(long line, String cause) {
    return Failure.badInput(file + ", line " + line + ": " + cause);
  }
}
