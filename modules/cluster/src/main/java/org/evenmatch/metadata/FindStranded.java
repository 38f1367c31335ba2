package org.evenmatch.metadata;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.dataset.Compaction;
import org.evenmatch.files.FileRef;

/**
 * Finds what needs a file of {@code holder} that cannot be copied, as all its holders are down.
 *
 * @param up the ids of the members that are up
 */
public record FindStranded(List<String> up, String holder) implements Query<FindStranded.Answer> {
  /** The names of the data sets, and the ids of the jobs whose runs read or keep such a file. */
  public record Answer(List<String> datasets, List<String> runs) {}

  @Override
  public Answer read(ClusterState state) {
    FileTable files = state.files();
    Set<String> live = Set.copyOf(up);
    Set<String> stranded =
        files.locations().heldBy(holder).stream()
            .filter(name -> files.holders(name).stream().noneMatch(live::contains))
            .collect(Collectors.toSet());
    if (stranded.isEmpty()) {
      return new Answer(List.of(), List.of());
    }
    DatasetTable table = state.datasets();
    List<String> datasets =
        table.names().stream()
            .filter(
                name ->
                    table.batches(name).all().stream()
                        .flatMap(BatchList.Entry::fileNames)
                        .anyMatch(stranded::contains))
            .toList();
    Set<String> runs = new LinkedHashSet<>();
    for (RunInfo run : state.runs().all()) {
      if (run.kind().equals(Compaction.KIND)) {
        continue;
      }
      // A run that has not ended computes its own files again.
      boolean keeps =
          run.state().ended() && stranded.stream().anyMatch(name -> files.keeps(run.id(), name));
      if (keeps
          || table.pinnedFiles(run.id(), files).stream()
              .map(FileRef::name)
              .anyMatch(stranded::contains)) {
        runs.add(run.pin());
      }
    }
    return new Answer(datasets, List.copyOf(runs));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
