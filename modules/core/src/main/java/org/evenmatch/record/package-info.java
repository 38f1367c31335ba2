/** Records in memory, held column by column as UTF-8. */
@NullMarked
package org.evenmatch.record;

import org.jspecify.annotations.NullMarked;
