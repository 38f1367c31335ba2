package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.legacy.OldKeyHistories;
import org.jspecify.annotations.Nullable;

/** Runs, with their decisions, accepted attempts and results. A run's id owns its files. */
public final class RunTable extends OldKeyHistories.OfRuns {
  /** What the request key of a run begins with, if the run lasts only while a reader holds it. */
  public static final String LEASED = "leased ";

  @JsonProperty private long started;

  /** No new compaction gets a number up to this, since a lost one may have had it. */
  @JsonProperty private long skipped;

  @JsonProperty private final LinkedHashMap<String, Run> runs = new LinkedHashMap<>();
  @JsonProperty private final TreeMap<String, String> byRequest = new TreeMap<>();
  @JsonProperty private final List<String> unfinished = new ArrayList<>();
  @JsonProperty private final ReaderTable readers = new ReaderTable();

  /** In formats 5 and 6, the data sets' sequence at a forced start that could still be undone. */
  @JsonProperty public @Nullable Long recoveredAt;

  /** Not stored, as each entry sets it. */
  private @Nullable Long entryTime;

  /** Takes the time of the entry that is being applied, if it has one. */
  public void stamp(@Nullable Long time) {
    entryTime = time;
  }

  /** The latest entry's time, or else a command's own. */
  public long time(long own) {
    return entryTime == null ? own : entryTime;
  }

  /** Whether no run is queued or running. */
  public boolean idle() {
    return unfinished.isEmpty();
  }

  public ReaderTable readers() {
    return readers;
  }

  public Optional<Run> find(String id) {
    return Optional.ofNullable(runs.get(id));
  }

  /** Throws NOT_FOUND if the run never existed, or was dropped and has no readers. */
  public Run get(String id) {
    return find(id).orElseThrow(() -> unknown(id));
  }

  /** The same, but a dropped run counts as gone while it is still being read. */
  public Run listed(String id) {
    if (readers.isDropped(id)) {
      throw unknown(id);
    }
    return get(id);
  }

  private static Failure unknown(String id) {
    return Failure.notFound("there is no job " + id);
  }

  /** All runs that are kept, oldest first. */
  public List<RunInfo> all() {
    return runs.values().stream().map(Run::info).toList();
  }

  /** The ids of the queued and running runs, oldest first. */
  public List<String> unfinished() {
    return List.copyOf(unfinished);
  }

  /** The ids of the runs that unfinished ones take as input, and of their parents. */
  public Set<String> inputsInUse() {
    Set<String> ids = new HashSet<>();
    for (String id : unfinished) {
      for (String input : get(id).info.inputRuns()) {
        ids.add(input);
        ids.add(get(input).info.pin());
      }
    }
    return ids;
  }

  /** The run, if work of this epoch may still be added to it. */
  public Run current(String id, int epoch) {
    Run run = get(id);
    if (run.info.state().ended()) {
      throw new Failure(Failure.Kind.JOB_ENDED, id + " is " + run.info.state().label());
    }
    if (run.epoch != epoch) {
      throw Failure.notNow(id + " has started some of its work again");
    }
    return run;
  }

  public Optional<Run> requested(String requestKey) {
    return Optional.ofNullable(byRequest.get(requestKey)).map(this::get);
  }

  public boolean isLeased(String id) {
    return get(id).requestKey.startsWith(LEASED);
  }

  /** Drops the leased runs that no reader holds any more. */
  public void dropUnheld() {
    List.copyOf(byRequest.subMap(LEASED, LEASED + Character.MAX_VALUE).values()).stream()
        .filter(id -> !readers.isHeld(id))
        .forEach(this::unlist);
  }

  public String nextId(String kind) {
    return kind + "-" + nextNumber();
  }

  public long nextNumber() {
    return started + 1;
  }

  long skipped() {
    return skipped;
  }

  /** After a forced start has skipped numbers, moves compactions and epochs past the lost ones. */
  void leaveLostRuns(long forcedStep) {
    skipped = started;
    for (String id : unfinished) {
      get(id).epoch = (int) (forcedStep % (Integer.MAX_VALUE / Run.EPOCHS - 1) + 1) * Run.EPOCHS;
    }
  }

  void skipNumbersTo(long number) {
    started = Math.max(started, number);
  }

  public void add(Run run) {
    started++;
    addUncounted(run);
  }

  /** Adds a run that the cluster starts by itself, and that takes no number from users' runs. */
  public void addUncounted(Run run) {
    runs.put(run.info.id(), run);
    byRequest.put(run.requestKey, run.info.id());
    unfinished.add(run.info.id());
  }

  public void ended(String id) {
    unfinished.remove(id);
  }

  /** Hides a run from all but its readers. */
  public void unlist(String id) {
    byRequest.remove(get(id).requestKey);
    readers.drop(id);
  }

  public void remove(String id) {
    byRequest.remove(get(id).requestKey, id);
    runs.remove(id);
    unfinished.remove(id);
  }
}
