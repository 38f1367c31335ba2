package org.evenmatch.metadata.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.HeldCount;
import org.evenmatch.metadata.Query;

/** The sources that may have held records. */
public record ListHeld() implements Query<ListHeld.Answer> {

  /** The sources at a position of the data sets. */
  public record Answer(List<Source> sources, long position) {}

  /**
   * One source.
   *
   * @param records its held records, or unless {@code exact}, those that its dump held
   * @param since in Unix milliseconds
   */
  public record Source(String dataset, String name, long records, boolean exact, long since) {}

  @Override
  public Answer read(ClusterState state) {
    List<Source> sources = new ArrayList<>();
    for (String dataset : state.datasets().stored()) {
      BatchList batches = state.datasets().batches(dataset);
      for (BatchList.Entry dump :
          batches.current().filter(BatchList.Entry::holdsRecords).toList()) {
        String name = Objects.requireNonNull(dump.batch().source());
        HeldCount held = HeldCount.of(name, batches.currentOf(name));
        if (held != null) {
          long records = held.records() == null ? held.hold().records() : held.records();
          sources.add(
              new Source(dataset, name, records, held.records() != null, held.hold().since()));
        }
      }
    }
    return new Answer(sources, state.datasets().sequence());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
