/** The flow that gives a job's entities their lasting ids. {@code PublishFlow} has the steps. */
@NullMarked
package org.evenmatch.catalogue.publish;

import org.jspecify.annotations.NullMarked;
