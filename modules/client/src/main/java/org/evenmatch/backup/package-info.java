/** Copies a cluster to a folder or a bucket through the HTTP API, and back. */
@NullMarked
package org.evenmatch.backup;

import org.jspecify.annotations.NullMarked;
