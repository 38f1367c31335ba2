/** The stored form of a job's pairs, and the manifest that publishes it. */
@NullMarked
package org.evenmatch.result;

import org.jspecify.annotations.NullMarked;
