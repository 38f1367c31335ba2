/** The commands that run a cluster and its nodes. */
@NullMarked
package org.evenmatch.cli.admin;

import org.jspecify.annotations.NullMarked;
