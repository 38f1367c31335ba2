package org.evenmatch.metadata.file;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Since;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Names some of what keeps these files, as a clause for the end of a message, or gives "". */
@Since(FindKeepers.SINCE)
public record FindKeepers(List<String> files) implements Query<String> {
  public static final int SINCE = 8;

  private static final int NAMED = 5;

  @Override
  public String read(ClusterState state) {
    Set<String> wanted = Set.copyOf(files);
    FindStranded.Answer keepers = FindStranded.keepers(state, wanted);
    Stream<String> sources =
        keepers.datasets().stream()
            .flatMap(
                dataset ->
                    state.datasets().batches(dataset).all().stream()
                        .filter(entry -> entry.fileNames().anyMatch(wanted::contains))
                        .map(entry -> describe(entry, dataset)));
    List<String> named =
        Stream.of(sources, each("job", keepers.runs()), each("reference", keepers.references()))
            .flatMap(it -> it)
            .distinct()
            .limit(NAMED)
            .toList();
    return named.isEmpty() ? "" : "; this concerns " + String.join(", ", named);
  }

  private static Stream<String> each(String kind, Collection<String> names) {
    return names.stream().map(name -> kind + " " + name);
  }

  private static String describe(BatchList.Entry entry, String dataset) {
    String source = entry.batch().source();
    return (entry.current() ? "" : "earlier records of ")
        + (source == null ? "" : "source " + source + " of ")
        + "data set "
        + dataset;
  }

  @Override
  public Class<String> answerType() {
    return String.class;
  }
}
