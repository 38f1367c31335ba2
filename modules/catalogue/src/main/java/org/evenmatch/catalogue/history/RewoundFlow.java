package org.evenmatch.catalogue.history;

import java.util.function.BiFunction;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;

/**
 * Plays a flow on any publication of the last day, as if that were the latest.
 *
 * @param pinned the snapshot that is kept with the publication's {@link Catalogue#originOf origin}
 * @param flow makes the flow from such a catalogue, and the publication's records
 */
public record RewoundFlow(
    Catalogue catalogue, long number, Snapshot pinned, BiFunction<Catalogue, Snapshot, Flow> flow)
    implements Flow {
  /**
   * A flow that commits the edition of a publication which is not kept whole, with its new files.
   */
  public static Flow ofEdition(Catalogue catalogue, long number) {
    return context -> {
      Stage.Accepted<Catalogue.Kept> task =
          Rewind.submit(context, catalogue, number).await().getFirst();
      return new Commit(task.summary(), task.files());
    };
  }

  @Override
  public boolean startsSmall() {
    return catalogue.originOf(number) == number && flow.apply(catalogue, pinned).startsSmall();
  }

  @Override
  public Commit run(FlowContext context) {
    Catalogue.Kept edition =
        catalogue.originOf(number) == number
            ? catalogue.edition(number)
            : Rewind.submit(context, catalogue, number).await().getFirst().summary();
    Catalogue then = catalogue.upTo(catalogue.history(context.files()).get(number), edition);
    return flow.apply(then, edition.snapshot(context.files(), pinned)).run(context);
  }
}
