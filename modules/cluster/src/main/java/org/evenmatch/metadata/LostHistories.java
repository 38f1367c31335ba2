package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileNames;

/**
 * The histories that forced starts have cut off. Their voters may have confirmed files that this
 * state takes for garbage, so such files stay on the disks until the operator gives them up.
 */
public final class LostHistories {
  /**
   * Where one history was cut off.
   *
   * @param owners as they were at the end of the recovered log
   * @param position the first that only the recovered history has
   * @param run the last number that a run of the lost history may have
   */
  record Cut(FileOwners owners, long position, long run) {
    boolean follows(String owner) {
      return FileOwners.precedes(owner, position, run);
    }
  }

  /** Asks whether any of the files may be one that only a lost history has confirmed. */
  public record MayOwn(List<String> names) implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      LostHistories lost = state.members().lostHistories();
      return names.stream()
          .anyMatch(name -> state.files().find(name).isEmpty() && lost.mayOwn(name));
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  /** Gives up their files, and answers whether there were any lost histories. */
  public record Discard() implements Command<Boolean> {
    @Override
    public Boolean apply(ClusterState state) {
      state.members().lostHistories().dropped.clear();
      return state.members().lostHistories().cuts.removeIf(_ -> true);
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  @JsonProperty private final List<Cut> cuts = new ArrayList<>();

  /** The owners from before a cut whose files belong to what users have dropped since. */
  @JsonProperty
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final TreeSet<String> dropped = new TreeSet<>();

  /** See {@link ClusterState#recoveryMayBeUndone}. */
  @JsonProperty boolean undoable;

  void add(FileOwners owners, long position, long run) {
    cuts.add(new Cut(Wire.decode(Wire.encode(owners), FileOwners.class), position, run));
  }

  /** Whether the file's owner may have ended in a lost history, and kept the file there. */
  public boolean mayOwn(String name) {
    String owner = FileNames.owner(name);
    return cuts.stream().anyMatch(cut -> cut.follows(owner) && !cut.owners.isClosed(owner));
  }

  /**
   * The same, or the histories share the file. What only a lost one has confirmed builds on those,
   * so they outlast compactions and replacements, and go only with a user's drop.
   */
  public boolean mayNeed(String name) {
    String owner = FileNames.owner(name);
    return mayOwn(name) || (isOlder(owner) && !dropped.contains(owner));
  }

  private boolean isOlder(String owner) {
    return cuts.stream().anyMatch(cut -> cut.follows(owner));
  }

  /** Comes before the drop of a job. Its pinned records stay. */
  public void giveUpRun(ClusterState state, String id) {
    giveUpRuns(state, run -> run.id().equals(id) || id.equals(run.parent()));
  }

  /** Comes before the drop of a data set, which takes the jobs of its order with it. */
  public void giveUpDataset(ClusterState state, String dataset) {
    if (!cuts.isEmpty()) {
      giveUp(state.datasets().batches(dataset).all().stream().flatMap(BatchList.Entry::fileNames));
      giveUp(state.datasets().renamings().fileNames(dataset));
    }
    RunTable runs = state.runs();
    giveUpRuns(
        state,
        run ->
            run.dataset().equals(dataset) && runs.find(run.pin()).filter(Run::ofOrder).isPresent());
  }

  private void giveUpRuns(ClusterState state, Predicate<RunInfo> which) {
    if (!cuts.isEmpty()) {
      FileTable files = state.files();
      for (RunInfo run : state.runs().all().stream().filter(which).toList()) {
        giveUp(files.withListed(files.keptBy(run.id())).stream());
      }
    }
  }

  /** Notes that a user has dropped what these files belong to. */
  public void giveUp(Stream<String> names) {
    names.map(FileNames::owner).filter(this::isOlder).forEach(dropped::add);
  }

  /** Whether the file's owner began after the last forced start, so that no other log knows it. */
  public boolean precede(String name) {
    return !cuts.isEmpty() && !cuts.getLast().follows(FileNames.owner(name));
  }
}
