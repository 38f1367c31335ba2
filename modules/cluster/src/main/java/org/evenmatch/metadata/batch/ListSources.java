package org.evenmatch.metadata.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** The last load of each source, in one data set or in all. An undone load does not count. */
public record ListSources(@Nullable String only) implements Query<ListSources.Source[]> {
  /**
   * A source, or under the empty name the batches without one.
   *
   * @param lastLoad in Unix milliseconds. A deletion counts too. Null before format 4.
   * @param rejected the rejects of its last load that was no deletion
   */
  public record Source(
      String dataset, String name, @Nullable Long live, @Nullable Long lastLoad, long rejected) {
    private Source after(BatchList.Entry entry) {
      BatchInfo info = entry.info();
      if (info == null) {
        return new Source(dataset, name, null, lastLoad, 0);
      }
      long kept = entry.batch().rows() == 0 && !entry.batch().replaces() ? rejected : 0;
      return new Source(
          dataset,
          name,
          info.live(),
          info.time(),
          Objects.requireNonNullElse(info.rejected(), kept));
    }
  }

  @Override
  public Source[] read(ClusterState state) {
    DatasetTable table = state.datasets();
    if (only != null) {
      table.requireKnown(only);
    }
    List<Source> all = new ArrayList<>();
    for (String dataset : only == null ? table.names() : List.of(only)) {
      Map<String, Source> sources = new TreeMap<>();
      table
          .current(dataset)
          .forEach(
              entry -> {
                String name = Objects.requireNonNullElse(entry.batch().source(), "");
                Source none = new Source(dataset, name, null, null, 0);
                sources.put(name, sources.getOrDefault(name, none).after(entry));
              });
      all.addAll(sources.values());
    }
    return all.toArray(Source[]::new);
  }

  @Override
  public Class<Source[]> answerType() {
    return Source[].class;
  }
}
