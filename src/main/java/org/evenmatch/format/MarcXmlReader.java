package org.evenmatch.format;

import java.io.IOException;
import java.io.InputStream;
import java.io.UnsupportedEncodingException;
import java.util.List;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.marc4j.MarcXmlHandler;
import org.marc4j.RecordStack;
import org.marc4j.marc.Record;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.AttributesImpl;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Reads MARCXML, bare or inside an envelope such as OAI-PMH or SRU. It feeds marc4j's handler from
 * a parser of its own, which refuses a DOCTYPE and so never resolves an entity.
 */
final class MarcXmlReader extends DefaultHandler {
  private static final String OAI = "http://www.openarchives.org/OAI/2.0/";

  private final ChunkBuilder records;
  private final MarcFields fields;
  private final MarcXmlHandler marc;
  private final StringBuilder text = new StringBuilder();
  private @Nullable Locator locator;
  private @Nullable BadRecord fault;
  private boolean foundMarc;
  private boolean inRecord;
  private boolean hasId;
  private boolean fieldUsed;
  private boolean deletedInEnvelope;
  private long count;
  private int line;
  private long bytesInRecord;

  MarcXmlReader(ChunkBuilder records) {
    this.records = records;
    fields = new MarcFields(records);
    marc =
        new MarcXmlHandler(
            new RecordStack() {
              @Override
              public synchronized void push(Record record) {
                fields.add(record);
              }
            });
  }

  void read(InputStream in, @Nullable String encoding) throws IOException {
    InputSource source = new InputSource(new Bounded(in));
    source.setEncoding(encoding);
    try {
      parser().parse(source, this);
    } catch (SAXParseException e) {
      String message = String.valueOf(e.getMessage());
      throw records.unreadable(
          "line " + Math.max(1, e.getLineNumber()),
          message.contains("DOCTYPE")
              ? "a DOCTYPE is not allowed in MARCXML; remove it"
              : "the XML is not well-formed: "
                  + message
                  + (message.contains("UTF-8") ? " (--encoding names another encoding)" : ""));
    } catch (UnsupportedEncodingException e) {
      throw records.unreadable("line 1", "unknown encoding " + e.getMessage());
    } catch (SAXException | ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
    if (!foundMarc) {
      throw records.unreadable("line 1", "this XML holds no MARC records");
    }
  }

  private static SAXParser parser() throws SAXException, ParserConfigurationException {
    SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
    factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
    SAXParser parser = factory.newSAXParser();
    // These limits also count every "&amp;" in the file. Without a DOCTYPE nothing can expand.
    parser.setProperty("jdk.xml.totalEntitySizeLimit", "0");
    parser.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
    parser.setProperty("jdk.xml.maxElementDepth", Integer.toString(InputLimits.NESTING));
    return parser;
  }

  @Override
  public void setDocumentLocator(Locator locator) {
    this.locator = locator;
  }

  @Override
  public void startElement(String uri, String name, String qualified, Attributes attributes)
      throws SAXException {
    if (uri.equals(OAI) && name.equals("header")) {
      deletedInEnvelope = "deleted".equals(attributes.getValue("status"));
      line = locator == null ? 0 : locator.getLineNumber();
    }
    if (!isMarc(uri)) {
      return;
    }
    text.setLength(0);
    foundMarc |= name.equals("collection") || name.equals("leader");
    switch (name) {
      case "record" -> {
        inRecord = true;
        hasId = false;
        deletedInEnvelope = false;
        fault = null;
        line = locator == null ? 0 : locator.getLineNumber();
        marc.startElement(uri, name, qualified, attributes);
      }
      case "controlfield", "datafield" -> {
        String tag = String.valueOf(attributes.getValue("tag"));
        // Of two ids marc4j would keep the last.
        fieldUsed = inRecord && MarcFields.TAGS.contains(tag) && !(hasId && tag.equals("001"));
        hasId |= tag.equals("001");
        if (fieldUsed) {
          marc.startElement(uri, name, qualified, withIndicators(attributes));
        }
      }
      case "leader", "subfield" -> {
        fieldUsed |= inRecord && name.equals("leader");
        if (fieldUsed) {
          marc.startElement(uri, name, qualified, attributes);
        }
      }
      default -> {}
    }
  }

  @Override
  public void characters(char[] chars, int start, int length) {
    if (fieldUsed) {
      text.append(chars, start, length);
    }
  }

  @Override
  public void endElement(String uri, String name, String qualified) throws SAXException {
    if (name.equals("record")) {
      bytesInRecord = 0;
      if (deletedInEnvelope) {
        rejectDeletion();
      }
    }
    if (!inRecord || !isMarc(uri)) {
      return;
    }
    if (name.equals("record")) {
      endRecord(uri, qualified);
    } else if (fieldUsed) {
      String value = name.equals("leader") ? MarcLeader.repaired(text.toString()) : text.toString();
      if (value == null) {
        fault = MarcLeader.unreadable();
      } else {
        marc.characters(value.toCharArray(), 0, value.length());
        marc.endElement(uri, name, qualified);
      }
      text.setLength(0);
      fieldUsed = name.equals("subfield");
    }
  }

  private void endRecord(String uri, String qualified) throws SAXException {
    inRecord = false;
    count++;
    try {
      if (fault != null) {
        throw fault;
      }
      marc.endElement(uri, "record", qualified);
    } catch (BadRecord e) {
      records.reject("record " + count + " at line " + line, e);
    }
  }

  /** Skipping the header would leave a withdrawn record in the data set. */
  private void rejectDeletion() {
    deletedInEnvelope = false;
    foundMarc = true;
    records.reject(
        "record " + ++count + " at line " + line,
        new BadRecord(
            "an OAI-PMH deletion has no 001 to delete by; remove that record with 'delete'"));
  }

  /** marc4j drops a field that lacks an indicator. */
  private static Attributes withIndicators(Attributes attributes) {
    AttributesImpl complete = new AttributesImpl(attributes);
    for (String name : List.of("ind1", "ind2")) {
      if (attributes.getValue(name) == null) {
        complete.addAttribute("", name, name, "CDATA", " ");
      }
    }
    return complete;
  }

  private static boolean isMarc(String namespace) {
    return namespace.isEmpty() || namespace.contains("MARC21") || namespace.contains("marc");
  }

  /** The parser holds a whole comment or attribute in memory, so the bound is on its input. */
  private final class Bounded extends ProxyInputStream {
    Bounded(InputStream in) {
      super(in);
    }

    @Override
    protected void afterRead(int read) {
      bytesInRecord += read;
      if (bytesInRecord > InputLimits.MARCXML_RECORD_BYTES) {
        throw records.unreadable(
            "record " + (count + 1),
            "the record is over the limit of "
                + (InputLimits.MARCXML_RECORD_BYTES >> 20)
                + " MiB of XML");
      }
    }

    @Override
    public void close() {}
  }
}
