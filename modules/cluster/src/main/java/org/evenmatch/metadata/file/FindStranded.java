package org.evenmatch.metadata.file;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RunInfo;

/**
 * Finds what needs a file of {@code holder} that cannot be copied, as all its holders are down.
 *
 * @param up the ids of the members that are up
 */
public record FindStranded(List<String> up, String holder) implements Query<FindStranded.Answer> {
  /** The data sets, the jobs whose runs read or keep such a file, and the named references. */
  public record Answer(List<String> datasets, List<String> runs, List<String> references) {}

  @Override
  public Answer read(ClusterState state) {
    FileTable files = state.files();
    Set<String> live = Set.copyOf(up);
    Set<String> stranded =
        files.locations().heldBy(holder).stream()
            .filter(name -> files.holders(name).stream().noneMatch(live::contains))
            .collect(Collectors.toSet());
    return stranded.isEmpty()
        ? new Answer(List.of(), List.of(), List.of())
        : keepers(state, stranded);
  }

  static Answer keepers(ClusterState state, Set<String> stranded) {
    FileTable files = state.files();
    DatasetTable table = state.datasets();
    List<String> datasets =
        table.names().stream()
            .filter(
                name ->
                    Stream.concat(
                            table.batches(name).all().stream().flatMap(BatchList.Entry::fileNames),
                            table.renamings().fileNames(name))
                        .anyMatch(stranded::contains))
            .toList();
    Predicate<String> keeps = id -> stranded.stream().anyMatch(name -> files.keeps(id, name));
    Predicate<String> pins =
        id -> table.pinnedFiles(id, files).stream().map(FileRef::name).anyMatch(stranded::contains);
    Set<String> runs = new LinkedHashSet<>();
    for (RunInfo run : state.runs().all()) {
      // A run that has not ended computes its own files again.
      if (!run.kind().equals(Compaction.KIND)
          && ((run.state().ended() && keeps.test(run.id())) || pins.test(run.id()))) {
        runs.add(run.pin());
      }
    }
    List<String> references =
        files.named().names("").stream()
            .filter(name -> keeps.or(pins).test(Reference.pin(name)))
            .toList();
    return new Answer(datasets, List.copyOf(runs), references);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
