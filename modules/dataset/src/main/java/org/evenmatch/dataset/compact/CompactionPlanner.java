package org.evenmatch.dataset.compact;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what to compact. Each source's batches are merged in tiers of size, so their number stays
 * logarithmic, and small files are packed. See journal/compaction.md.
 */
public final class CompactionPlanner {
  /** A pack with this many parts in use is worth its file, however small they are. */
  static final int FULL_PACK_PARTS = 128;

  /** A batch is merged with the later ones once it is at most this many times their size. */
  private static final int TIER_RATIO = 4;

  /** Added to each batch's rows, so that tiny batches do not form tiers of their own. */
  private static final int BATCH_ROWS = 32;

  /** Having one batch fewer is worth rewriting this many rows. */
  private static final int ROWS_PER_SAVED_BATCH = 16_384;

  private static final int LEAST_LOOSE_FILES = 8;

  /** Beside this many large files, a small one is not worth a compaction. */
  private static final int LARGE_FILES_PER_LOOSE = 16;

  /** The plan and the result are one log entry each. What does not fit waits for the next plan. */
  private static final long PLAN_BYTES = 8 << 20;

  private static final int PART_PLAN_BYTES = 240;
  private static final int LEAST_OVERDUE = 4;
  private static final int MOST_OVERDUE = 64;

  /** A busy source does not wait for the others, as each of its loads passes all its batches. */
  private static final int MOST_OF_A_SOURCE = 256;

  /** What can still happen to a batch. */
  public enum State {
    /** It is in the data set, and no undo can remove it. */
    FINAL,
    /** It must stay apart: an undo could remove it or bring it back, or it holds records. */
    UNDOABLE,
    /** Only older snapshots have it. */
    PAST
  }

  /**
   * A batch that the data set keeps.
   *
   * @param number shared by the batches that one merge wrote
   * @param current whether it is in the data set now
   * @param inUse whether someone may be reading it, so that its files must stay
   * @param since the latest snapshot before it that a job may build on. No merge reaches across
   *     one, as that job would then have to compare the whole source.
   */
  public record Candidate(
      String name,
      long number,
      Batch batch,
      State state,
      boolean current,
      boolean inUse,
      long since) {}

  private record Choice(
      List<Integer> inputs, List<Integer> between, boolean keepsDeletions, List<Integer> earlier) {}

  private final List<Candidate> all;

  /**
   * The places of the batches, by source, which is empty for those without one. Packs follow this
   * order, as the tasks that settle a snapshot do.
   */
  private final Map<String, List<Integer>> bySource = new TreeMap<>();

  private final List<Choice> choices = new ArrayList<>();
  private final BitSet read = new BitSet();
  private final BitSet merged = new BitSet();
  private long room = PLAN_BYTES;

  private CompactionPlanner(List<Candidate> all) {
    this.all = all;
    for (int place = 0; place < all.size(); place++) {
      bySource
          .computeIfAbsent(
              Objects.requireNonNullElse(batch(place).source(), ""), _ -> new ArrayList<>())
          .add(place);
    }
  }

  /**
   * Plans for a data set's batches, listed in the order in which they apply.
   *
   * @param located gives a file its holders
   */
  public static Compaction plan(List<Candidate> batches, UnaryOperator<FileRef> located) {
    CompactionPlanner planner = new CompactionPlanner(batches);
    planner.bySource.forEach(
        (source, own) -> planner.chooseMerges(source.isEmpty() ? null : source, own));
    return planner.build(located);
  }

  /**
   * A merge moves entries later in the order, past batches that may have the same ids. So it drops
   * the entries that those override, which is only right if no undo can change that.
   */
  private void chooseMerges(@Nullable String source, List<Integer> own) {
    IdRange range = source != null ? IdRange.ofSource(source) : span(own);
    Collection<List<Integer>> others =
        source == null ? bySource.values() : List.of(bySource.getOrDefault("", List.of()));
    List<Integer> related =
        IntStream.concat(
                own.stream().mapToInt(Integer::intValue),
                others.stream()
                    .flatMap(List::stream)
                    .filter(place -> !Objects.equals(batch(place).source(), source))
                    .filter(place -> range != null && reaches(batch(place), range))
                    .mapToInt(Integer::intValue))
            .filter(place -> all.get(place).state() != State.PAST)
            .sorted()
            .boxed()
            .toList();
    int first = 0;
    for (int end = 0; end <= related.size(); end++) {
      if (end == related.size() || all.get(related.get(end)).state() == State.UNDOABLE) {
        chooseMerge(source, related, first, end);
        first = end + 1;
      } else if (all.get(related.get(end)).since() != all.get(related.get(first)).since()) {
        chooseMerge(source, related, first, end);
        first = end;
      }
    }
  }

  /** Chooses among the related batches from {@code first} to {@code end}, which are all final. */
  private void chooseMerge(@Nullable String source, List<Integer> related, int first, int end) {
    while (end > first && !isOf(source, related.get(end - 1))) {
      end--;
    }
    BitSet runStarts = runStarts(source, related, first, end);
    int start = end;
    int batches = 0;
    long runRows = 0;
    long laterRows = 0;
    long tierRows = 0;
    long planBytes = 0;
    boolean crosses = false;
    int lastMovedDeletion = -1;
    for (int at = end - 1; at >= first; at--) {
      int place = related.get(at);
      planBytes += planBytes(batch(place));
      if (!isOf(source, place)) {
        crosses = true;
        continue;
      }
      if (crosses && lastMovedDeletion < 0 && batch(place).deletions() > 0) {
        // CarriedDeletions may need the checks of all earlier rows.
        if (related.subList(0, end).stream().anyMatch(other -> batch(other).lacksChecks())) {
          break;
        }
        lastMovedDeletion = at;
        planBytes += indexPlanBytes(related.subList(0, at));
      }
      // Moved later, a whole holding would end the records that came in between.
      if (planBytes > room || (crosses && batch(place).replaces())) {
        break;
      }
      batches++;
      tierRows += BATCH_ROWS + batch(place).rows() + batch(place).deletions();
      if (at == first || all.get(related.get(at - 1)).number() != all.get(place).number()) {
        runRows += tierRows;
        long rows = laterRows + tierRows;
        boolean savesBatches = rows <= ROWS_PER_SAVED_BATCH * (batches - 1L);
        boolean freesRows = runStarts.get(at) && runRows <= TIER_RATIO * (rows - runRows);
        start = tierRows <= TIER_RATIO * laterRows && (savesBatches || freesRows) ? at : start;
        runRows = runStarts.get(at) ? 0 : runRows;
        laterRows = rows;
        tierRows = 0;
      }
    }
    if (start < end) {
      List<Integer> earlier = related.subList(0, start <= lastMovedDeletion ? start : 0);
      add(source, related.subList(start, end), start > 0, earlier);
    }
  }

  /**
   * Groups the source's batches into runs whose ranges of ids are apart, such as the parts of one
   * dump. Merging within a run frees no row.
   */
  private BitSet runStarts(@Nullable String source, List<Integer> related, int first, int end) {
    BitSet starts = new BitSet();
    DisjointRanges run = null;
    long number = -1;
    for (int at = first; at < end; at++) {
      Candidate next = all.get(related.get(at));
      if (isOf(source, related.get(at)) && next.number() != number) {
        number = next.number();
        IdRange ids = next.batch().ids();
        if (run == null || (ids != null && !run.add(ids))) {
          starts.set(at);
          run = new DisjointRanges(ids);
        }
      }
    }
    return starts;
  }

  private void add(
      @Nullable String source, List<Integer> places, boolean followsOthers, List<Integer> earlier) {
    List<Integer> inputs = places.stream().filter(place -> isOf(source, place)).toList();
    List<Integer> between = places.stream().filter(place -> !isOf(source, place)).toList();
    choices.add(new Choice(inputs, between, followsOthers || !between.isEmpty(), earlier));
    room -= indexPlanBytes(earlier);
    inputs.forEach(merged::set);
    for (int place : places) {
      room -= planBytes(batch(place));
      read.set(place);
    }
  }

  /** The parts of the files that are small or mostly unused, if there are enough such files. */
  private List<Part> looseParts() {
    Map<String, Set<Part>> byFile = new LinkedHashMap<>();
    Set<String> staying = new HashSet<>();
    int large = 0;
    for (List<Integer> own : bySource.values()) {
      for (int place : own) {
        Batch batch = batch(place);
        // A whole holding keeps its own files, which the next one frees without any copying.
        boolean holding = place == own.getFirst() || batch.replaces();
        for (Part part : batch.parts()) {
          boolean ownFile = part.extent() == null;
          large += ownFile && part.size() >= Packer.LARGE_BYTES ? 1 : 0;
          if (ownFile && (holding || part.size() >= Packer.LARGE_BYTES)) {
            continue;
          }
          byFile.computeIfAbsent(part.file().name(), _ -> new LinkedHashSet<>()).add(part);
          if (all.get(place).inUse() || merged.get(place)) {
            staying.add(part.file().name());
          }
        }
      }
    }
    byFile.keySet().removeAll(staying);
    List<Set<Part>> files = byFile.values().stream().filter(CompactionPlanner::isLoose).toList();
    List<Part> loose = new ArrayList<>();
    int least = Math.max(LEAST_LOOSE_FILES, large / LARGE_FILES_PER_LOOSE);
    for (int file = 0; files.size() >= least && file < files.size(); file++) {
      room -= (long) PART_PLAN_BYTES * files.get(file).size();
      if (room >= 0) {
        loose.addAll(files.get(file));
      }
    }
    return loose;
  }

  private static boolean isLoose(Set<Part> used) {
    long bytes = used.stream().mapToLong(Part::size).sum();
    return 2 * bytes < used.iterator().next().file().size()
        || (bytes < Packer.LARGE_BYTES && used.size() < FULL_PACK_PARTS);
  }

  private Compaction build(UnaryOperator<FileRef> located) {
    Map<Integer, Integer> numbers = new HashMap<>();
    List<Batch> batches = new ArrayList<>();
    read.stream()
        .forEach(
            place -> {
              numbers.put(place, batches.size());
              batches.add(batch(place).withFiles(located));
            });
    List<Compaction.Merge> merges =
        choices.stream()
            .map(
                choice ->
                    new Compaction.Merge(
                        choice.inputs().stream().map(place -> all.get(place).name()).toList(),
                        choice.inputs().stream().map(numbers::get).toList(),
                        choice.between().stream().map(numbers::get).toList(),
                        choice.keepsDeletions(),
                        choice.earlier().stream()
                            .map(place -> batch(place).withFiles(located).index())
                            .toList()))
            .toList();
    List<Part> loose =
        looseParts().stream()
            .map(part -> new Part(located.apply(part.file()), part.extent()))
            .toList();
    boolean overdue = isOverdue();
    return new Compaction(batches, merges, loose, unchecked(located), overdue);
  }

  /** The data set's batches that need a new index, and get none from a merge. */
  private List<Compaction.Unchecked> unchecked(UnaryOperator<FileRef> located) {
    List<Compaction.Unchecked> unchecked = new ArrayList<>();
    for (int place = 0; place < all.size(); place++) {
      Batch batch = batch(place);
      if (all.get(place).current()
          && !merged.get(place)
          && batch.lacksChecks()
          && planBytes(batch) <= room) {
        room -= planBytes(batch);
        unchecked.add(new Compaction.Unchecked(all.get(place).name(), batch.withFiles(located)));
      }
    }
    return unchecked;
  }

  /** A night's worth of batches has piled up. The dearer the merges are, the longer they wait. */
  private boolean isOverdue() {
    long mebibytes = merged.stream().mapToLong(place -> batch(place).bytes()).sum() >> 20;
    int saved = merged.cardinality() - choices.size();
    return saved >= Math.max(bySource.size(), Math.clamp(mebibytes, LEAST_OVERDUE, MOST_OVERDUE))
        || choices.stream().anyMatch(choice -> choice.inputs().size() >= MOST_OF_A_SOURCE)
        || (saved >= MOST_OVERDUE && room < PLAN_BYTES / 8);
  }

  /** A batch of a source stands for all that source's ids, as its live count does. */
  private static boolean reaches(Batch batch, IdRange range) {
    String source = batch.source();
    return source == null ? batch.overlaps(range) : IdRange.ofSource(source).overlaps(range);
  }

  private static long planBytes(Batch batch) {
    return PART_PLAN_BYTES * (1L + batch.segments().size() + batch.index().size())
        + batch.fieldBytes().keySet().stream().mapToLong(field -> field.length() + 6).sum();
  }

  private long indexPlanBytes(List<Integer> places) {
    return PART_PLAN_BYTES * places.stream().mapToLong(place -> batch(place).index().size()).sum();
  }

  private @Nullable IdRange span(List<Integer> places) {
    return places.stream()
        .map(place -> batch(place).ids())
        .filter(Objects::nonNull)
        .reduce(IdRange::span)
        .orElse(null);
  }

  private boolean isOf(@Nullable String source, int place) {
    return Objects.equals(batch(place).source(), source);
  }

  private Batch batch(int place) {
    return all.get(place).batch();
  }
}
