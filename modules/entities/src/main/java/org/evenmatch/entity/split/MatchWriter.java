package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.doubles.Double2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Waits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.PageStack;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.RowBits;

/**
 * Turns pages into rows of matches: one member, one score, and the later members in id order that
 * it matches with that score. {@link MatchReader} reads them. Of an older result, other pairs
 * within a component may {@link EntityJob#travels travel} as matches do.
 *
 * <p>A record is a number and some bytes after their length. Number 0 starts a header, which lists
 * members. Any other is a row's member plus one, and is followed by its outcome. A row's bytes are
 * {@link #LIST} and members, {@link #GAPS} and the steps from place to place of the last header, or
 * {@link #BITMAP} and a bit for each of its places.
 */
final class MatchWriter {
  static final int LIST = 0;
  static final int BITMAP = 1;
  static final int GAPS = 2;

  /** A score that a stack has less than once in so many places is written match by match. */
  private static final int RARE = 2048;

  private static final int MAX_PLANES = 8;

  private final EntityJob job;
  private final RecordWriter out;
  private final ByteWriter body = new ByteWriter();
  private final long memory;
  private final BitMatrix[] byRow =
      Stream.generate(BitMatrix::new).limit(MAX_PLANES).toArray(BitMatrix[]::new);
  private final BitMatrix byColumn = new BitMatrix();

  /** A stack's matches of one score. */
  private static final class Plane {
    final LongSet outcomes = new LongOpenHashSet();

    long outcome() {
      return outcomes.longStream().min().orElseThrow();
    }
  }

  /** The rows or the columns of a stack, and their places from the last id to the first. */
  private record Side(long[] components, long[] keys, int[] falling) {
    static Side of(LargeMembers.InSection members, int first, int count) {
      long[] keys = Arrays.copyOfRange(members.keys(), first, first + count);
      int[] falling =
          IntStream.range(0, count).filter(place -> keys[place] != LargeMembers.ABSENT).toArray();
      IntArrays.unstableSort(falling, (a, b) -> Long.compare(keys[b], keys[a]));
      return new Side(
          Arrays.copyOfRange(members.components(), first, first + count), keys, falling);
    }
  }

  MatchWriter(EntityJob job, RecordWriter out, long memory) {
    this.job = job;
    this.out = out;
    this.memory = memory;
  }

  void write(ResultFile.Section section, LargeMembers.InSection members) {
    for (ResultFile.Page page : section.pages()) {
      if (!(page.shape() instanceof PageShape.Rectangle)) {
        writeEach(page, job::travels, members);
      }
    }
    for (PageStack stack : PageStack.of(section)) {
      Side rows = Side.of(members, stack.firstRow(), stack.rows());
      Side columns = Side.of(members, stack.firstColumn(), stack.columns());
      if (rows.falling().length > 0 && columns.falling().length > 0) {
        write(stack, rows, columns, members);
      }
    }
  }

  private void write(PageStack stack, Side rows, Side columns, LargeMembers.InSection members) {
    long places = (long) stack.rows() * stack.columns();
    Map<Double, Plane> planes = densePlanes(stack, places);
    LongPredicate rare =
        outcome -> job.travels(outcome) && !planes.containsKey(job.outcomes().score(outcome));
    stack.pages().forEach(page -> writeEach(page, rare, members));
    List<Plane> dense = List.copyOf(planes.values());
    // The bits may take an eighth of the memory.
    int atOnce = Math.clamp(memory / places, 1, MAX_PLANES);
    for (int first = 0; first < dense.size(); first += atOnce) {
      List<Plane> some = dense.subList(first, Math.min(dense.size(), first + atOnce));
      decode(stack, some);
      for (int i = 0; i < some.size(); i++) {
        byRow[i].transposeInto(byColumn);
        writeLines(byRow[i], rows, columns, some.get(i).outcome());
        writeLines(byColumn, columns, rows, some.get(i).outcome());
      }
    }
  }

  /** The scores that are not rare. Most matches may have one of their own, and get no plane. */
  private Map<Double, Plane> densePlanes(PageStack stack, long places) {
    Double2LongOpenHashMap matches = new Double2LongOpenHashMap();
    for (ResultFile.Page page : stack.pages()) {
      long[] outcomes = page.codes().outcomes();
      for (int i = 0; i < outcomes.length; i++) {
        if (job.travels(outcomes[i])) {
          matches.addTo(job.outcomes().score(outcomes[i]), page.codes().counts()[i]);
        }
      }
    }
    Map<Double, Plane> planes = new TreeMap<>();
    for (ResultFile.Page page : stack.pages()) {
      for (long outcome : page.codes().outcomes()) {
        if (job.travels(outcome)) {
          double score = job.outcomes().score(outcome);
          if (matches.get(score) * RARE >= places) {
            planes.computeIfAbsent(score, _ -> new Plane()).outcomes.add(outcome);
          }
        }
      }
    }
    return planes;
  }

  private void decode(PageStack stack, List<Plane> planes) {
    Long2IntOpenHashMap planeOfOutcome = new Long2IntOpenHashMap();
    planeOfOutcome.defaultReturnValue(RowBits.NONE);
    for (int i = 0; i < planes.size(); i++) {
      byRow[i].reset(stack.rows(), stack.columns());
      for (long outcome : planes.get(i).outcomes.toLongArray()) {
        planeOfOutcome.put(outcome, i);
      }
    }
    stack.scanPlanes(
        planes.size(),
        planeOfOutcome,
        (row, bits) -> {
          for (int i = 0; i < planes.size(); i++) {
            byRow[i].setRow(row, bits, i * stack.words());
          }
        });
  }

  private void writeEach(
      ResultFile.Page page, LongPredicate wanted, LargeMembers.InSection members) {
    long[] keys = members.keys();
    long[] components = members.components();
    Waits.checkInterrupt();
    page.scan(
        wanted,
        (left, right, outcome) -> {
          if (keys[left] != LargeMembers.ABSENT && components[left] == components[right]) {
            body.writeByte(LIST);
            body.writeVar(LargeMembers.number(Math.max(keys[left], keys[right])));
            sendRow(Math.min(keys[left], keys[right]), page.codes().outcomes()[outcome]);
          }
        });
  }

  /** Writes the matches whose earlier member is on one side. */
  private void writeLines(BitMatrix matrix, Side lines, Side others, long outcome) {
    long[] later = new long[matrix.words()];
    long[] row = new long[matrix.words()];
    long headed = LargeMembers.ABSENT;
    long component = LargeMembers.ABSENT;
    int passed = 0;
    for (int line : lines.falling()) {
      long key = lines.keys()[line];
      if (component != lines.components()[line]) {
        component = lines.components()[line];
        Arrays.fill(later, 0);
      }
      for (;
          passed < others.falling().length && others.keys()[others.falling()[passed]] > key;
          passed++) {
        int place = others.falling()[passed];
        later[place / Long.SIZE] |= others.components()[place] == component ? 1L << place : 0;
      }
      int count = 0;
      for (int word = 0; word < row.length; word++) {
        row[word] = matrix.word(line, word) & later[word];
        count += Long.bitCount(row[word]);
      }
      if (count > row.length / 2) {
        if (headed != component) {
          headed = component;
          sendHeader(headed, others);
        }
        if (count > row.length * Long.BYTES) {
          writeBitmap(row);
        } else {
          writeGaps(row);
        }
      } else if (count > 0) {
        writeList(row, others.keys());
      }
      if (count > 0) {
        sendRow(key, outcome);
      }
    }
  }

  private void writeBitmap(long[] row) {
    body.writeByte(BITMAP);
    for (long word : row) {
      body.writeLong(word);
    }
  }

  private void writeGaps(long[] row) {
    body.writeByte(GAPS);
    for (int word = 0, last = 0; word < row.length; word++) {
      for (long bits = row[word]; bits != 0; bits &= bits - 1) {
        body.writeVar(RowBits.column(word, bits) - last);
        last = RowBits.column(word, bits);
      }
    }
  }

  private void writeList(long[] row, long[] keys) {
    body.writeByte(LIST);
    for (int word = 0; word < row.length; word++) {
      for (long bits = row[word]; bits != 0; bits &= bits - 1) {
        body.writeVar(LargeMembers.number(keys[RowBits.column(word, bits)]));
      }
    }
  }

  /** No row has a bit for a member of another component, whose place holds a 0. */
  private void sendHeader(long component, Side side) {
    for (int place = 0; place < side.keys().length; place++) {
      boolean own = side.components()[place] == component;
      body.writeVar(own ? LargeMembers.number(side.keys()[place]) : 0);
    }
    out.bytes.writeVar(0);
    send(component);
  }

  private void sendRow(long key, long outcome) {
    out.bytes.writeVar(LargeMembers.number(key) + 1);
    out.bytes.writeVar(outcome);
    send(key);
  }

  private void send(long key) {
    out.bytes.writeSized(body.array(), 0, body.size());
    out.send(LargeMembers.owner(key));
    body.truncate(0);
  }
}
