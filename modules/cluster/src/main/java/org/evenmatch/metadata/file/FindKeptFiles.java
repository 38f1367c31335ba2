package org.evenmatch.metadata.file;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Query;

/**
 * The files on some lists of holders that are needed.
 *
 * @param kept names of files, which stand for the files that they list too
 * @param pins snapshots, whose files are answered apart
 */
public record FindKeptFiles(List<List<String>> placements, Set<String> kept, List<String> pins)
    implements Query<FindKeptFiles.Answer> {
  public record Answer(List<FileRef> kept, List<FileRef> pinned) {}

  @Override
  public Answer read(ClusterState state) {
    FileTable table = state.files();
    List<FileRef> placed = placements.stream().flatMap(table.locations()::placedOn).toList();
    Map<String, FileRef> unseen = HashMap.newHashMap(placed.size());
    placed.forEach(file -> unseen.put(file.name(), file));
    return new Answer(
        placed.stream().filter(file -> table.isAmong(file.name(), kept)).toList(),
        pins.stream()
            .filter(pin -> state.datasets().pinOf(pin).isPresent())
            .flatMap(pin -> state.datasets().pinned(pin).stream())
            .flatMap(batch -> batch.parts().stream())
            .map(part -> unseen.remove(part.file().name()))
            .filter(Objects::nonNull)
            .toList());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
