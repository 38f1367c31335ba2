/**
 * The commands and queries that admit, drain and remove nodes, and that register the credentials of
 * sources.
 */
@NullMarked
package org.evenmatch.metadata.member;

import org.jspecify.annotations.NullMarked;
