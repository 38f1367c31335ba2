/** The Meridian night: a made-up catalogue whose pairs are known without running a job. */
@NullMarked
package org.evenmatch.generate;

import org.jspecify.annotations.NullMarked;
