package org.evenmatch.format;

/**
 * What one response to OAI-PMH's ListRecords says of its place in the list.
 *
 * @param set the set that the server repeats from the request, or ""
 * @param period the {@code from} and {@code until} that it repeats, in words, or ""
 * @param asked the resumption token that the server repeats from the request, or ""
 * @param next the token for the next page, or "" on a list's last page
 * @param cursor the number of records before this page, or -1
 * @param listSize the number of records in the whole list, or -1
 * @param records the records and deletions on this page
 */
public record OaiPage(
    String file,
    String set,
    String period,
    String asked,
    String next,
    long cursor,
    long listSize,
    long records) {}
