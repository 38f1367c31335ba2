/** A cluster's certificates, the roles that they grant, and TLS set up from them. */
@NullMarked
package org.evenmatch.security;

import org.jspecify.annotations.NullMarked;
