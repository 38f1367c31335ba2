package org.evenmatch.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindFiles;

/** Looks files up in the replicated table. */
final class FileLookup {

  private final Metadata metadata;

  FileLookup(Metadata metadata) {
    this.metadata = metadata;
  }

  FindFiles.Found find(List<String> names) {
    List<FileRef> known = new ArrayList<>();
    List<String> garbage = new ArrayList<>();
    List<String> held = new ArrayList<>();
    List<String> spent = new ArrayList<>();
    boolean deletable = true;
    for (List<String> some :
        names.stream().gather(Gatherers.windowFixed(FindFiles.NAMES_PER_MESSAGE)).toList()) {
      FindFiles.Found found = metadata.query(new FindFiles(some));
      known.addAll(found.known());
      garbage.addAll(found.garbage());
      held.addAll(found.held());
      spent.addAll(found.spent());
      deletable &= found.deletable();
    }
    return new FindFiles.Found(known, garbage, deletable, held, spent);
  }

  /** The same files with their current holders. One that is not in the table keeps its hints. */
  List<FileRef> locate(List<FileRef> files) {
    return updated(files, find(StoreOperations.names(files)).known());
  }

  /** The files, each replaced by the update of its name if there is one. */
  static List<FileRef> updated(List<FileRef> files, List<FileRef> updates) {
    Map<String, FileRef> byName = new HashMap<>();
    updates.forEach(file -> byName.put(file.name(), file));
    return files.stream().map(file -> byName.getOrDefault(file.name(), file)).toList();
  }
}
