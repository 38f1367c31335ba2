/** Fits the weights, the threshold and the entity rules of a job to a sample of its records. */
@NullMarked
package org.evenmatch.train;

import org.jspecify.annotations.NullMarked;
