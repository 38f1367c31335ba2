/**
 * Gives stored records new ids, and keeps the tables that say which. See
 * journal/renamed-records.md.
 */
@NullMarked
package org.evenmatch.dataset.rename;

import org.jspecify.annotations.NullMarked;
