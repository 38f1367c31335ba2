/** A node's part in backups and restores. Only the caller touches the place of a backup. */
@NullMarked
package org.evenmatch.service.backup;

import org.jspecify.annotations.NullMarked;
