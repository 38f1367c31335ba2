package org.evenmatch.catalogue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * The stored files of an edition that can follow one publication. It has no times if it changes
 * every entity.
 */
public record PreparedEdition(
    FileRef edition,
    FileRef changes,
    FileRef withdrawals,
    @Nullable FileRef times,
    long records,
    long entities,
    ChangeCounts counts) {

  /** For each of its {@link CatalogueFile}s, that file and those which it lists. */
  public Map<FileRef, List<FileRef>> files(FileSource files) {
    Map<FileRef, List<FileRef>> listed = new LinkedHashMap<>();
    BiConsumer<FileRef, Class<? extends CatalogueFile>> add =
        (file, type) ->
            listed.put(
                file,
                FileRefs.in(file, listed.get(file), CatalogueFile.readAsStored(files, file, type)));
    add.accept(edition, CatalogueFile.Edition.class);
    add.accept(changes, CatalogueFile.Changes.class);
    add.accept(withdrawals, CatalogueFile.Withdrawals.class);
    if (times != null) {
      add.accept(times, CatalogueFile.Times.class);
    }
    return listed;
  }
}
