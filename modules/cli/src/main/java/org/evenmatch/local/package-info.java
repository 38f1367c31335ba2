/** Runs a cluster as processes on this machine. */
@NullMarked
package org.evenmatch.local;

import org.jspecify.annotations.NullMarked;
