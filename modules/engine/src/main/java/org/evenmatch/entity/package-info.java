/**
 * Entities: the connected components of a result's matches, and the files that hold them.
 *
 * <p>{@code EntityStages} runs the steps in order.
 *
 * <ul>
 *   <li>Components: {@code Components}, {@code FindStars}, {@code ContractLevel}
 *   <li>Rules that split them: {@code ComponentSplitter}, {@code SplitComponents}, {@code
 *       EntityJoiner}
 *   <li>Overrides: {@code ActiveOverrides}, {@code Marks}
 *   <li>Only what has changed: {@code IncrementalEntityFlow}, {@code PatchEntities}
 *   <li>Stored entities: {@code EntitySet}, {@code EntityFile}, {@code EntityExplainer}
 * </ul>
 */
@NullMarked
package org.evenmatch.entity;

import org.jspecify.annotations.NullMarked;
