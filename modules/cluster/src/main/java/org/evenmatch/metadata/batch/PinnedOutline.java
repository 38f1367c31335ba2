package org.evenmatch.metadata.batch;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** Empty batches that name a pinned snapshot's fields and, if asked, its sources. */
public record PinnedOutline(String pin, boolean withSources) implements Query<Snapshot> {
  /** Every node asks about each publication. The key is the state's own pin, by its identity. */
  private static final LoadingCache<DatasetTable.Pin, Map<Boolean, Snapshot>> ANSWERS =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(_ -> new ConcurrentHashMap<>());

  @Override
  public Snapshot read(ClusterState state) {
    DatasetTable table = state.datasets();
    return ANSWERS
        .get(table.requirePin(pin))
        .computeIfAbsent(withSources, _ -> of(table.pinned(pin)));
  }

  private Snapshot of(List<Batch> batches) {
    Map<String, Long> fields = new LinkedHashMap<>();
    new Snapshot(batches).fields().forEach(field -> fields.put(field, 0L));
    List<Batch> outline = new ArrayList<>(List.of(empty(null, fields)));
    if (withSources) {
      batches.stream()
          .map(Batch::source)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(source -> outline.add(empty(source, Map.of())));
    }
    return new Snapshot(outline);
  }

  private static Batch empty(@Nullable String source, Map<String, Long> fields) {
    return new Batch(source, false, List.of(), List.of(), null, 0, fields, 0, 0, 0);
  }

  @Override
  public Class<Snapshot> answerType() {
    return Snapshot.class;
  }
}
