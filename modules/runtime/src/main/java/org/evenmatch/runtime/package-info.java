/** Runs flows in one process, without a cluster. */
@NullMarked
package org.evenmatch.runtime;

import org.jspecify.annotations.NullMarked;
