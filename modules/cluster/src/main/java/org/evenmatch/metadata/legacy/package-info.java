/**
 * Commands that only the logs of earlier releases hold. No node sends them, and each must replay as
 * it first applied.
 */
@NullMarked
package org.evenmatch.metadata.legacy;

import org.jspecify.annotations.NullMarked;
