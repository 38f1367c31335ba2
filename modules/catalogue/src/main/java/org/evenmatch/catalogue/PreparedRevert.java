package org.evenmatch.catalogue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;

/**
 * The stored files with which an earlier edition can follow the latest publication.
 *
 * @param rewound whether the edition was made from a later one, so that its files are new too
 * @param withdrawals the layer over the latest edition, for a revert of this one
 */
public record PreparedRevert(
    Catalogue.Kept edition,
    boolean rewound,
    FileRef changes,
    FileRef times,
    FileRef withdrawals,
    ChangeCounts counts) {

  /** For each of its new {@link CatalogueFile}s, that file and those which it lists. */
  public Map<FileRef, List<FileRef>> files(FileSource files) {
    Map<FileRef, Class<? extends CatalogueFile>> types = new LinkedHashMap<>();
    types.put(changes, CatalogueFile.Changes.class);
    types.put(times, CatalogueFile.Times.class);
    types.put(edition.withdrawals().getLast(), CatalogueFile.Withdrawals.class);
    types.put(withdrawals, CatalogueFile.Withdrawals.class);
    if (rewound) {
      types.put(edition.file(), CatalogueFile.Edition.class);
      types.put(Objects.requireNonNull(edition.earlier()), CatalogueFile.Overlay.class);
    }
    Map<FileRef, List<FileRef>> listed = new LinkedHashMap<>();
    types.forEach(
        (file, type) -> listed.put(file, FileRefs.in(file, CatalogueFile.read(files, file, type))));
    PublishedKeys keys = edition.job().keys();
    if (rewound && keys != null) {
      listed.computeIfPresent(edition.file(), (_, own) -> FileRefs.in(own, keys));
    }
    return listed;
  }
}
