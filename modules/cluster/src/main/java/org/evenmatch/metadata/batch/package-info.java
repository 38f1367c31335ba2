/**
 * The commands and queries on data sets. A load is {@code BeginUpload}, then {@code ConfirmBatch}.
 */
@NullMarked
package org.evenmatch.metadata.batch;

import org.jspecify.annotations.NullMarked;
