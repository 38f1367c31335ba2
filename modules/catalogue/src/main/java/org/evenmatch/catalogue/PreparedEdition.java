package org.evenmatch.catalogue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** The stored files of an edition that can follow one publication. */
public record PreparedEdition(
    FileRef edition,
    FileRef changes,
    FileRef withdrawals,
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
                Stream.concat(
                        Stream.of(file), CatalogueFile.read(files, file, type).files().stream())
                    .toList());
    add.accept(edition, CatalogueFile.Edition.class);
    add.accept(changes, CatalogueFile.Changes.class);
    add.accept(withdrawals, CatalogueFile.Withdrawals.class);
    return listed;
  }
}
