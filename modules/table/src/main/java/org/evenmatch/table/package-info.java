/**
 * Sorted tables of keys and values, which serve as every index. One page answers a look-up, and any
 * span of keys can be read or joined with the same span of another table. A {@link
 * org.evenmatch.table.LayeredTable} changes by small layers. See journal/one-kind-of-table.md.
 */
@NullMarked
package org.evenmatch.table;

import org.jspecify.annotations.NullMarked;
