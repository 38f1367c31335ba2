/**
 * Jaro-Winkler sliced by bits: each bit of a vector stands for another text, so one text meets 512
 * at once (256 with AVX2). {@link org.evenmatch.score.sliced.SlicedJaro} gives the steps.
 *
 * <p>A <i>plane</i> is one vector, and a <i>lane</i> one of its bits. A <i>number</i> is eight
 * planes, which hold a byte for each lane, lowest bit first. <i>Rows</i> are the positions of the
 * one text, and <i>columns</i> those of the lanes, both after the stem that all share. A
 * <i>strip</i> is eight columns, which a kernel keeps in registers.
 */
@NullMarked
package org.evenmatch.score.sliced;

import org.jspecify.annotations.NullMarked;
