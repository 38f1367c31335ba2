/**
 * Reads a result's matches, and finds their connected components by rounds of contraction. Start at
 * {@code Components}.
 */
@NullMarked
package org.evenmatch.entity.component;

import org.jspecify.annotations.NullMarked;
