/** Changes data sets: loads, deletions, their confirmation, and compaction. */
@NullMarked
package org.evenmatch.service.load;

import org.jspecify.annotations.NullMarked;
