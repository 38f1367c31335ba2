/**
 * Splits components into entities by the job's rules and overrides. Start at {@code
 * ComponentSplitter}.
 */
@NullMarked
package org.evenmatch.entity.split;

import org.jspecify.annotations.NullMarked;
