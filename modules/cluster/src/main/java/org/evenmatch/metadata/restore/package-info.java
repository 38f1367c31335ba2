/** The commands and queries that hold a backup's files, and that restore a backup. */
@NullMarked
package org.evenmatch.metadata.restore;

import org.jspecify.annotations.NullMarked;
