package org.evenmatch.task;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.base.ValueCache;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * Puts a prefix and a hyphen before the names of stages and decisions, so that a flow can take the
 * same steps twice. A task that reads such a decision must ask for its {@link #wholeName}.
 */
public record PrefixedFlowContext(FlowContext flow, String prefix) implements FlowContext {
  private String named(String name) {
    return prefix + "-" + name;
  }

  @Override
  public List<Worker> workers() {
    return flow.workers();
  }

  @Override
  public Map<String, Double> speeds() {
    return flow.speeds();
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    return flow.decide(named(name), type, decision);
  }

  @Override
  public String wholeName(String decision) {
    return flow.wholeName(named(decision));
  }

  @Override
  public void phase(String name) {
    flow.phase(name);
  }

  @Override
  public void expect(double nanos) {
    flow.expect(nanos);
  }

  @Override
  public void expectComparisons(long pairs) {
    flow.expectComparisons(pairs);
  }

  @Override
  public void reserveTiles(long count) {
    flow.reserveTiles(count);
  }

  @Override
  public void useAllWorkers() {
    flow.useAllWorkers();
  }

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    return flow.submit(named(name), summary, tasks);
  }

  @Override
  public <S> Stage<S> submitFiller(String name, Class<S> summary, List<Task<S>> tasks) {
    return flow.submitFiller(named(name), summary, tasks);
  }

  @Override
  public void counted(Stage<?> stage, long[] comparisons) {
    flow.counted(stage, comparisons);
  }

  @Override
  public List<Route> exchange(Stage<?> producer, int consumers, int partitionsEach) {
    return flow.exchange(producer, consumers, partitionsEach);
  }

  @Override
  public List<Route> exchange(
      Stage<?> producer, int firstPartition, int partitionsEach, List<String> workers) {
    return flow.exchange(producer, firstPartition, partitionsEach, workers);
  }

  @Override
  public void release(Stage<?> stage) {
    flow.release(stage);
  }

  @Override
  public FileSource files() {
    return flow.files();
  }

  @Override
  public ValueCache kept() {
    return flow.kept();
  }

  @Override
  public FileSink sink() {
    return flow.sink();
  }
}
