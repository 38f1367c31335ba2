package org.evenmatch.catalogue;

/**
 * What a first publication made of another system's ids. Each of them is counted once, in one of
 * the first four.
 *
 * @param kept the ids whose records are in one entity, which has that id
 * @param forwarded those whose records are in one entity, which has another id
 * @param split those whose records are in several entities
 * @param unknown those of which the job has no record
 * @param rows the records that the table named
 * @param unknownRows those of them that the job lacks
 * @param lastSerial new ids get higher serials, so that none is written like an imported one
 */
public record IdImport(
    long kept,
    long forwarded,
    long split,
    long unknown,
    long rows,
    long unknownRows,
    long lastSerial) {
  public static final IdImport NONE = new IdImport(0, 0, 0, 0, 0, 0, 0);

  public IdImport plus(IdImport other) {
    return new IdImport(
        kept + other.kept,
        forwarded + other.forwarded,
        split + other.split,
        unknown + other.unknown,
        rows + other.rows,
        unknownRows + other.unknownRows,
        Math.max(lastSerial, other.lastSerial));
  }
}
