/** Reads Parquet. */
@NullMarked
package org.evenmatch.format.parquet;

import org.jspecify.annotations.NullMarked;
