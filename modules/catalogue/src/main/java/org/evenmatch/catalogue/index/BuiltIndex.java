package org.evenmatch.catalogue.index;

import java.util.List;
import java.util.Map;
import org.evenmatch.files.FileRef;

/**
 * A {@link SearchIndex} as a run leaves it.
 *
 * @param files its directory, and then the files that keep all others
 * @param shared those of them that the edition before keeps
 * @param lists those that the run's commit must declare
 */
public record BuiltIndex(
    List<FileRef> files, List<FileRef> shared, Map<FileRef, List<FileRef>> lists) {}
