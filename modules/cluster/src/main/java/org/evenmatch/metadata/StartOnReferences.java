package org.evenmatch.metadata;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;

/**
 * Starts a run that reads what {@link Reference references} keep. The run keeps their files until
 * it ends, whatever becomes of the references. Its data set may have been dropped.
 *
 * @param names the references, of which the first gives the run its snapshot
 */
public record StartOnReferences(StartRun start, List<String> names) implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    if (state.runs().requested(start.requestKey()).isPresent()) {
      return start.apply(state);
    }
    FileTable files = state.files();
    if (!names.stream().allMatch(files.named()::contains)) {
      throw Failure.notNow("what was to be read has just been replaced; read again");
    }
    String id = state.runs().nextId(start.kind());
    state.datasets().pin(id, state.datasets().requirePin(Reference.pin(names.getFirst())));
    files.replaceReferences(
        Map.of(
            id,
            names.stream()
                .flatMap(name -> files.referredToBy(Reference.pin(name)).stream())
                .toList()));
    return start.apply(state);
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}
