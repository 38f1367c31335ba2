/** The first pass: group records by key, count the pairs each block owns, split the heavy ones. */
@NullMarked
package org.evenmatch.analysis;

import org.jspecify.annotations.NullMarked;
