/** Calls between nodes, over mutual TLS. */
@NullMarked
package org.evenmatch.rpc;

import org.jspecify.annotations.NullMarked;
