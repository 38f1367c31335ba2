/**
 * Finds what a later job changes in stored entities. {@code RepairRegions} joins the records around
 * the changed ones again. Where that is too much for a task, {@code FindDirty} lists their
 * components for the usual stages. See journal/repairing-entities.md.
 */
@NullMarked
package org.evenmatch.entity.repair;

import org.jspecify.annotations.NullMarked;
