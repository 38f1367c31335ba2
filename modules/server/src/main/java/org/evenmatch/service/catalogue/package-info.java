/** Publishes jobs, keeps each data set's catalogue in named references, and reads it. */
@NullMarked
package org.evenmatch.service.catalogue;

import org.jspecify.annotations.NullMarked;
