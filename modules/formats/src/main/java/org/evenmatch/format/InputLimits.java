package org.evenmatch.format;

/** The bounds on input, which keep one file from exhausting a node. */
public final class InputLimits {
  /** The text of one record as the file spells it, and its values together. */
  public static final int RECORD_BYTES = 4 << 20;

  /** XML spells a record at several times its size. */
  public static final int MARCXML_RECORD_BYTES = 16 << 20;

  /** A MARC record with all the records that continue it. */
  public static final int CONTINUED_RECORD_BYTES = 16 << 20;

  public static final int ID_BYTES = 1024;

  /** The different field names in one file. */
  public static final int FIELDS = 1000;

  public static final int FIELD_NAME_LENGTH = 256;
  public static final int NESTING = 32;

  /** The digits of a typed number as a plain decimal. Every double fits. */
  public static final int NUMBER_DIGITS = 400;

  /**
   * How many times its packed size a gzip or Parquet file may grow, once past {@link
   * #UNPACKED_FREE_BYTES}.
   */
  public static final int UNPACKED_RATIO = 500;

  public static final long UNPACKED_FREE_BYTES = 64L << 20;

  /** All that tar or gzip says about one file. */
  public static final int HEADER_BYTES = 1 << 20;

  /** The path of a file inside an archive. */
  public static final int PATH_LENGTH = 4096;

  /** The sources in one bundle, and the size of each one's file. */
  public static final int BUNDLED_SOURCES = 250;

  public static final int BUNDLED_FILE_BYTES = 16 << 20;

  private InputLimits() {}
}
