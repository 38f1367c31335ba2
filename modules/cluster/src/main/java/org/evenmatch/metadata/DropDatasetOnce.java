package org.evenmatch.metadata;

/**
 * Removes a data set, and answers whether it existed. A repeat of the key changes nothing, however
 * late a cut-off node sends it, so it spares what has been loaded since.
 */
public record DropDatasetOnce(String dataset, String key) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Boolean earlier = state.datasets().drops().get(dataset + "/" + key);
    if (earlier != null) {
      return earlier;
    }
    boolean exists = state.datasets().contains(dataset);
    state.datasets().drops().put(dataset + "/" + key, exists);
    return exists && new DropDataset(dataset, Long.MAX_VALUE).apply(state);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
