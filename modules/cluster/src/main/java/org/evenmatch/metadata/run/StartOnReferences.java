package org.evenmatch.metadata.run;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;

/**
 * Starts a run that reads what {@link Reference references} keep. The run keeps their files until
 * it ends, whatever becomes of the references. Its data set may have been dropped.
 *
 * @param names the references, of which the first gives the run its snapshot
 * @param group what the request keys of like runs start with
 * @param most the start is refused while so many of those runs are under way or are being read
 */
public record StartOnReferences(StartRun start, List<String> names, String group, int most)
    implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    if (state.runs().requested(start.requestKey()).isEmpty()) {
      requireFewer(most, group, start.kind(), state.runs());
    }
    return start(start, names, state);
  }

  static RunInfo start(StartRun start, List<String> names, ClusterState state) {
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

  static void requireFewer(int most, String group, String kind, RunTable runs) {
    if (runs.all().stream()
            .filter(run -> runs.get(run.id()).requestKey.startsWith(group))
            .filter(run -> run.result() != null || !run.state().ended())
            .count()
        >= most) {
      throw Failure.notNow(
          "%d such reads are under way, as runs of the kind '%s'; try again when one has ended"
              .formatted(most, kind));
    }
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}
