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
  private final MarcRecords marcRecords;
  private final OaiHeaders headers;
  private final StringBuilder identifier = new StringBuilder();
  private final MarcXmlHandler marc;
  private final StringBuilder text = new StringBuilder();
  private @Nullable Locator locator;
  private @Nullable BadRecord fault;
  private boolean foundMarc;
  private boolean inRecord;
  private boolean hasId;
  private boolean fieldUsed;
  private boolean inIdentifier;
  private boolean deletedInEnvelope;

  /** An OAI-PMH header has come, but not yet its MARC record. */
  private boolean awaitsRecord;

  private long count;
  private int line;
  private long bytesInRecord;

  MarcXmlReader(ChunkBuilder records, MarcRecords marcRecords) {
    this.records = records;
    this.marcRecords = marcRecords;
    headers = new OaiHeaders(records, marcRecords);
    marc =
        new MarcXmlHandler(
            new RecordStack() {
              @Override
              public synchronized void push(Record record) {
                add(record);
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
    headers.flush();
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
    if (uri.equals(OAI)) {
      startEnvelope(name, attributes);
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
        awaitsRecord = false;
        fault = null;
        line = locator == null ? 0 : locator.getLineNumber();
        marc.startElement(uri, name, qualified, attributes);
      }
      case "controlfield", "datafield" -> {
        String tag = String.valueOf(attributes.getValue("tag"));
        // Of two ids marc4j would keep the last.
        fieldUsed = inRecord && marcRecords.tags().contains(tag) && !(hasId && tag.equals("001"));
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
    } else if (inIdentifier) {
      identifier.append(chars, start, length);
    }
  }

  @Override
  public void endElement(String uri, String name, String qualified) throws SAXException {
    inIdentifier = false;
    if (name.equals("record")) {
      bytesInRecord = 0;
      if (uri.equals(OAI)) {
        endEnvelope();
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
      records.reject(position(), e);
    }
  }

  private void add(Record record) {
    String named = identifier.toString().strip();
    String id = marcRecords.usesOaiIds() ? marcRecords.oaiId(named) : marcRecords.idOf(record);
    if (!named.isEmpty() && !id.isEmpty() && !MarcRecords.isHoldings(record)) {
      headers.live(named, id);
    }
    if (deletedInEnvelope && record.getLeader() != null) {
      record.getLeader().setRecordStatus('d');
    }
    marcRecords.add(record, id);
  }

  private void startEnvelope(String name, Attributes attributes) {
    switch (name) {
      case "header" -> {
        deletedInEnvelope = "deleted".equals(attributes.getValue("status"));
        awaitsRecord = true;
        line = locator == null ? 0 : locator.getLineNumber();
      }
      case "identifier" -> inIdentifier = true;
      // A night without changes.
      case "error" -> foundMarc |= "noRecordsMatch".equals(attributes.getValue("code"));
      default -> {}
    }
  }

  private void endEnvelope() {
    if (awaitsRecord) {
      count++;
      if (deletedInEnvelope) {
        foundMarc = true;
        headers.deleted(identifier.toString().strip(), position());
      } else {
        records.reject(
            position(),
            new BadRecord(
                "the OAI-PMH record holds no MARC record; harvest a MARCXML metadataPrefix"));
      }
    }
    awaitsRecord = false;
    deletedInEnvelope = false;
    identifier.setLength(0);
  }

  private String position() {
    return "record " + count + " at line " + line;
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
