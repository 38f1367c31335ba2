/**
 * What the readers of users' files and their callers share: formats, options, limits and rejects.
 *
 * <p>{@code read.RecordFiles} takes a file's bytes from {@code input}, and picks a reader in {@code
 * table}, {@code json}, {@code parquet} or {@code marc}. Every reader fills a {@code
 * chunk.ChunkBuilder}.
 */
@NullMarked
package org.evenmatch.format;

import org.jspecify.annotations.NullMarked;
