/**
 * Tables of keys and values in the order of the keys' hashes. One page answers a look-up, and any
 * range of hashes can be read or joined with the same range of another table.
 */
@NullMarked
package org.evenmatch.catalogue.table;

import org.jspecify.annotations.NullMarked;
