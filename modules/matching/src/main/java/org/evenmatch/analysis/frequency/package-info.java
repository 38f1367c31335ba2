/**
 * Counts the records that have each value, for the levels that ask for rare values.
 *
 * <p>Each part adds up its values by a 128-bit hash ({@code SendValues}). {@code SumValues} adds up
 * each partition, checks the sums against what was sent, and passes on the values that have a band.
 * If the parent's table differs, {@code RenewRebanded} copies the unchanged records with a value of
 * another band, which then count as gone and come.
 *
 * <p>A level with {@code rarer_than} tests a derived field that keeps only the rare values ({@code
 * job/Rarity}). So the scorers know nothing of counts, and a score is still a function of the
 * stored levels.
 */
@NullMarked
package org.evenmatch.analysis.frequency;

import org.jspecify.annotations.NullMarked;
