/** Folders and S3 buckets behind one interface, for backups, inputs and exports. */
@NullMarked
package org.evenmatch.storage;

import org.jspecify.annotations.NullMarked;
