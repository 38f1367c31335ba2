package org.evenmatch.format;

/**
 * One version of a harvested record, or its deletion. Times are seconds since 1970, and {@link
 * #UNDATED} if the response does not give them.
 *
 * @param identifier the server's name for the record; in SRU, which has none, its id
 * @param datestamp when the record was last changed
 * @param responseDate when the server answered
 */
public record OaiHeader(String identifier, long datestamp, long responseDate) {
  public static final long UNDATED = 0;
}
