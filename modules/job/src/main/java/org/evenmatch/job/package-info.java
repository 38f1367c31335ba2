/** The job file, and the derived fields and blocking keys that it defines. */
@NullMarked
package org.evenmatch.job;

import org.jspecify.annotations.NullMarked;
