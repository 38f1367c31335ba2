/** Converts the results of earlier releases as they are read. */
@NullMarked
package org.evenmatch.result.legacy;

import org.jspecify.annotations.NullMarked;
