/** Reads records from the files that users bring, and writes result tables. */
@NullMarked
package org.evenmatch.format;

import org.jspecify.annotations.NullMarked;
