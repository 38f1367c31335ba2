/**
 * Stored records. A {@code Batch} is what one load stored, and a {@code Snapshot} is the batches of
 * one moment.
 *
 * <ul>
 *   <li>{@code segment} and {@code index} are the files of a batch.
 *   <li>{@code write} stores a batch.
 *   <li>{@code read} and {@code export} read the live records of a snapshot.
 *   <li>{@code diff} compares two snapshots.
 *   <li>{@code compact} merges batches.
 *   <li>{@code override} has users' decisions on pairs.
 * </ul>
 */
@NullMarked
package org.evenmatch.dataset;

import org.jspecify.annotations.NullMarked;
