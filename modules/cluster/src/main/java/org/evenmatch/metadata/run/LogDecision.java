package org.evenmatch.metadata.run;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;

/**
 * Logs a flow's decision and answers with the value that counts: the first one logged.
 *
 * @param files what the flow itself saved since its last decision, which the value may name
 */
public record LogDecision(String id, int epoch, String name, byte[] value, List<FileRef> files)
    implements Command<byte[]> {
  @Override
  public byte[] apply(ClusterState state) {
    Run run = state.runs().current(id, epoch);
    state.files().adopt(id, files);
    return run.decisions.computeIfAbsent(name, _ -> value);
  }

  @Override
  public Class<byte[]> answerType() {
    return byte[].class;
  }
}
