package org.evenmatch.files;

import java.util.List;

/**
 * A stored file.
 *
 * @param name unique for all time
 * @param holders ids of the nodes that held a synced copy when this was written down; only a hint
 */
public record FileRef(String name, int size, List<String> holders) {}
