/**
 * The tasks that find the entities which a later job changes, and store only those. {@code
 * IncrementalEntityFlow} submits them.
 */
@NullMarked
package org.evenmatch.entity.patch;

import org.jspecify.annotations.NullMarked;
