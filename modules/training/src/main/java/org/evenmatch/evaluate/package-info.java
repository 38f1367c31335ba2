/** Measures a job's pairs and entities against labels. */
@NullMarked
package org.evenmatch.evaluate;

import org.jspecify.annotations.NullMarked;
