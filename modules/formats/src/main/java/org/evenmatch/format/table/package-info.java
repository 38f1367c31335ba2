/** Reads CSV and TSV. */
@NullMarked
package org.evenmatch.format.table;

import org.jspecify.annotations.NullMarked;
