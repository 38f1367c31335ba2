package org.evenmatch.catalogue.index;

import java.util.List;
import org.evenmatch.files.FileRef;

/**
 * An edition's index, brought up to date beside the publications. A later one adopts it.
 *
 * @param after the directory of the index that it replaces
 * @param covered the edition's {@link IndexStages#unindexed} rows
 * @param files as in a {@link BuiltIndex}, like {@code shared}
 */
public record IndexUpdate(FileRef after, long covered, List<FileRef> files, List<FileRef> shared) {}
