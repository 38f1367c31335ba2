package org.evenmatch.format.whole;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.Iterator;
import org.evenmatch.base.ByteWriter;

/**
 * The forms in which MARC records are written, always in UTF-8. A file is the header, its records
 * and the footer, so records that were written apart can be joined as bytes.
 *
 * <p>A character that the form cannot hold is written as the text &amp;#x001B;, which is MARC 21's
 * lossless way to spell one.
 */
public enum MarcFormat {
  /** ISO 2709. */
  MARC("application/marc", ".mrc", "", ""),
  MARCXML(
      "application/marcxml+xml",
      ".xml",
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<collection xmlns=\"http://www.loc.gov/MARC21/slim\">\n",
      "</collection>\n");

  private final String contentType;
  private final String extension;
  private final String header;
  private final String footer;

  MarcFormat(String contentType, String extension, String header, String footer) {
    this.contentType = contentType;
    this.extension = extension;
    this.header = header;
    this.footer = footer;
  }

  public String contentType() {
    return contentType;
  }

  /** The usual extension, with its dot. */
  public String extension() {
    return extension;
  }

  public byte[] header() {
    return header.getBytes(UTF_8);
  }

  public byte[] footer() {
    return footer.getBytes(UTF_8);
  }

  /**
   * Appends a record. In ISO 2709, one of over 99,999 bytes is continued in further records, and a
   * field of over 9,999 bytes is refused.
   *
   * @param name what a refusal calls the record, such as "entity 17"
   */
  public void write(WholeRecord record, String name, ByteWriter out) {
    write(record, Collections.emptyIterator(), name, out, () -> {});
  }

  /**
   * The same for a record that goes on with more fields. Between the pieces of a long record,
   * {@code drain} may empty {@code out}.
   */
  public void write(
      WholeRecord record, Iterator<WholeField> more, String name, ByteWriter out, Runnable drain) {
    switch (this) {
      case MARC -> Iso2709Writer.write(record, more, name, out, drain);
      case MARCXML -> MarcXmlEncoder.write(record, more, out, drain);
    }
  }

  static String reference(int codePoint) {
    return "&#x%04X;".formatted(codePoint);
  }
}
