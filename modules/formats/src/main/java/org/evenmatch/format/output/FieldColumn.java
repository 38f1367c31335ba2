package org.evenmatch.format.output;

/**
 * A column of a table in which a row has any number of values.
 *
 * @param hasLists whether a row may have several. Only Parquet needs to know, for the column's
 *     type.
 */
public record FieldColumn(String name, boolean hasLists) {}
