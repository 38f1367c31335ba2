/**
 * The flows that turn a result's matches into entities. {@code EntityStages} runs the steps in
 * order.
 *
 * <ul>
 *   <li>{@code component} finds the connected components of the matches.
 *   <li>{@code split} applies the job's rules and overrides to them.
 *   <li>{@code join} then joins whole entities, where overrides say so.
 *   <li>{@code stored} saves and reads the entities.
 *   <li>{@code repair} changes stored entities for a later job.
 *   <li>{@code explain} tells why two records share an entity.
 *   <li>{@code rows} has the bytes that all these tasks exchange.
 * </ul>
 */
@NullMarked
package org.evenmatch.entity;

import org.jspecify.annotations.NullMarked;
