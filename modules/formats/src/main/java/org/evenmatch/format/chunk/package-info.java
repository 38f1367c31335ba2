/**
 * Collects the records that any reader finds into chunks, under the rules that all formats share.
 */
@NullMarked
package org.evenmatch.format.chunk;

import org.jspecify.annotations.NullMarked;
