/**
 * Applies the overrides that join whole entities. It only renames entities, so it neither holds nor
 * scores their members. See journal/joining-whole-entities.md.
 */
@NullMarked
package org.evenmatch.entity.join;

import org.jspecify.annotations.NullMarked;
