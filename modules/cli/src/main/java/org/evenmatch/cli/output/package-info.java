/** What commands write: text for people, and files that appear only when complete. */
@NullMarked
package org.evenmatch.cli.output;

import org.jspecify.annotations.NullMarked;
