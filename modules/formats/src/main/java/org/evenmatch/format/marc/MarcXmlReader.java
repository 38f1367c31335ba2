package org.evenmatch.format.marc;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UnsupportedEncodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.record.KnownRecords;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Reads MARCXML, bare or inside an envelope such as OAI-PMH or SRU. All of these have elements
 * named {@code record}, and their namespaces are often wrong, so what each one holds tells what it
 * is.
 */
public final class MarcXmlReader extends DefaultHandler {
  /** The characters that one parser reads. */
  public static final int STRETCH = 1 << 20;

  private static final int LONGEST_IDENTIFIER = 4 * InputLimits.ID_BYTES;

  /** An open element that is a record. */
  private static final class Frame {
    final String namespace;
    final int depth;
    final int line;
    @Nullable MarcXmlRecord marc;
    boolean holdsRecord;
    boolean holdsFrame;

    // Its OAI-PMH header.
    boolean hasHeader;
    boolean deleted;
    String identifier = "";
    long datestamp = OaiHeader.UNDATED;

    /** Whether no newer version came before it. Null until the sink has been asked. */
    @Nullable Boolean latest;

    Frame(String namespace, int depth, int line) {
      this.namespace = namespace;
      this.depth = depth;
      this.line = line;
    }
  }

  private final ChunkBuilder records;
  private final MarcRecords marcRecords;
  private final ReadOptions options;
  private final OaiHeaders headers;
  private final OaiEnvelope response;
  private final WorkingMemory memory = new WorkingMemory("reading the largest MARCXML record");
  private final SruEnvelope search;
  private final List<Frame> frames = new ArrayList<>();
  private @Nullable XmlDocument document;

  /** The record in one of whose fields the parser is. */
  private @Nullable MarcXmlRecord inField;

  /** The text of the header's identifier or datestamp, while the parser is in one. */
  private @Nullable StringBuilder headerText;

  /** The text of an SRU record's data, until an element shows that it is not packed as a string. */
  private @Nullable StringBuilder packed;

  private boolean unpacking;

  private boolean inHeader;
  private boolean foundMarc;
  private int depth;
  private long count;
  private long bytesInRecord;
  private long endedElements;
  private boolean afterStartTag;

  /** Whether the latest element to end was a record in no other, and without a header. */
  private boolean afterBareRecord;

  public MarcXmlReader(ChunkBuilder records, MarcRecords marcRecords, ReadOptions options) {
    this.options = options;
    this.records = records;
    this.marcRecords = marcRecords;
    headers = new OaiHeaders(records, marcRecords, options.oaiPrefix());
    response = new OaiEnvelope(records);
    search = new SruEnvelope(records);
  }

  public void read(InputStream in, @Nullable Charset charset, int stretch) throws IOException {
    try (memory) {
      document =
          new XmlDocument(
              new XmlSource(new Bounded(in), charset, stretch, this::withoutKnown), this);
      document.parse();
    } catch (SAXParseException e) {
      String message = String.valueOf(e.getMessage());
      throw records.unreadable(
          "line " + e.getLineNumber(),
          message.contains("DOCTYPE")
              ? "a DOCTYPE is not allowed in MARCXML; remove it"
              : "the XML is not well-formed: " + message);
    } catch (UnsupportedEncodingException e) {
      throw records.unreadable("line 1", "unknown encoding " + e.getMessage());
    }
    headers.flush();
    if (!foundMarc && !response.isEmptyList() && !search.hasNoHits()) {
      throw records.unreadable(
          "line 1",
          Objects.requireNonNullElse(search.diagnostic(), "this XML holds no MARC records"));
    }
  }

  @Override
  public void startElement(String uri, String name, String qualified, Attributes attributes) {
    depth++;
    afterStartTag = true;
    search.start(name);
    packed =
        name.equals("recordData") && inField == null && !frames.isEmpty() && !unpacking
            ? new StringBuilder()
            : null;
    Frame frame = frames.isEmpty() ? null : frames.getLast();
    if (name.equals("record")) {
      noteNesting();
    }
    if (inField != null) {
      inField.start(name, attributes);
    } else if (name.equals("record")) {
      frames.add(new Frame(uri, depth, line()));
    } else if (frame == null) {
      startOutside(uri, name, attributes);
    } else if (MarcXmlRecord.isPart(name)
        && (uri.equals(frame.namespace)
            || isMarc(uri)
            || isMarc(frame.namespace)
            || frame.marc != null)) {
      foundMarc = true;
      if (name.equals("leader")
          && frame.marc != null
          && frame.marc.hasLeader()
          && depth > frame.depth + 1) {
        // The element around it is a record under another name, such as holdings.
        noteNesting();
        frame = new Frame(uri, depth - 1, line());
        frames.add(frame);
      }
      if (frame.marc == null) {
        frame.marc = new MarcXmlRecord(marcRecords.tags());
      }
      inField = frame.marc;
      inField.start(name, attributes);
    } else if (name.equals("header") && depth == frame.depth + 1) {
      inHeader = true;
      frame.hasHeader = true;
      frame.deleted = "deleted".equalsIgnoreCase(attributes.getValue("status"));
    } else if (inHeader && (name.equals("identifier") || name.equals("datestamp"))) {
      headerText = new StringBuilder();
    }
  }

  /** A digest stands for one row and for all its text, so a record around another gets none. */
  private void noteNesting() {
    frames.forEach(outer -> outer.holdsFrame = true);
  }

  private void startOutside(String uri, String name, Attributes attributes) {
    if (name.equals("leader") && isMarc(uri)) {
      count++;
      records.reject(position(line()), new BadRecord("the leader is in no element named 'record'"));
    }
    foundMarc |= name.equals("collection") && isMarc(uri);
    response.start(name, attributes);
  }

  @Override
  public void characters(char[] chars, int start, int length) {
    if (inField == null) {
      search.characters(chars, start, length);
    }
    if (inField != null) {
      inField.characters(chars, start, length);
    } else if (headerText != null) {
      headerText.append(chars, start, length);
    } else if (packed != null) {
      packed.append(chars, start, length);
    } else if (frames.isEmpty()) {
      response.characters(chars, start, length);
    } else {
      Frame frame = frames.getLast();
      if (frame.depth == depth && frame.marc != null) {
        frame.marc.characters(chars, start, length);
      }
    }
  }

  @Override
  public void endElement(String uri, String name, String qualified) {
    if (packed != null) {
      unpack(packed.toString().strip());
    }
    depth--;
    if (inField == null) {
      search.end(name, line());
    }
    endedElements += name.equals("record") && !afterStartTag ? 1 : 0;
    afterStartTag = false;
    afterBareRecord =
        inField == null
            && frames.size() == 1
            && frames.getFirst().depth > depth
            && !frames.getFirst().hasHeader
            && !frames.getFirst().holdsFrame;
    if (inField != null) {
      inField.end();
      inField = inField.isInField() ? inField : null;
    } else if (frames.isEmpty()) {
      response.end(name, line());
    } else if (frames.getLast().depth > depth) {
      endRecord(frames.removeLast());
    } else if (name.equals("identifier") && headerText != null) {
      String text = XmlSource.marked(headerText.toString().strip());
      frames.getLast().identifier = text.substring(0, Math.min(text.length(), LONGEST_IDENTIFIER));
      headerText = null;
    } else if (name.equals("datestamp") && headerText != null) {
      frames.getLast().datestamp = OaiEnvelope.seconds(headerText.toString());
      headerText = null;
    } else if (name.equals("header")) {
      inHeader = false;
    }
  }

  /** Reads a record that SRU has packed as a string, as if its elements stood in its place. */
  private void unpack(String xml) {
    packed = null;
    if (!xml.startsWith("<")) {
      return;
    }
    unpacking = true;
    try {
      InputStream bytes = new ByteArrayInputStream(xml.getBytes(StandardCharsets.UTF_8));
      new XmlDocument(new XmlSource(bytes, StandardCharsets.UTF_8, STRETCH), this).parse();
    } catch (SAXParseException | IOException e) {
      throw records.unreadable(
          "line " + line(),
          "the XML that is packed as a string is not well-formed: " + e.getMessage());
    }
    unpacking = false;
  }

  private void endRecord(Frame frame) {
    // Records that are nested count together, as they are held together.
    if (frames.stream().allMatch(outer -> outer.marc == null)) {
      bytesInRecord = 0;
    }
    if (frames.isEmpty()) {
      response.countRecord();
    }
    boolean counts =
        frame.marc != null
            || (!frame.holdsRecord
                && (frame.hasHeader || frames.isEmpty() || isMarc(frame.namespace)));
    if (!counts) {
      return;
    }
    count++;
    frames.forEach(outer -> outer.holdsRecord = true);
    try {
      if (frame.marc != null) {
        add(frame.marc, envelope(frame));
        for (String text : frame.marc.misplaced()) {
          records.faults().flaw(position(frame.line), "the record has no place for '" + text + "'");
        }
      } else if (frame.deleted) {
        foundMarc = true;
        if (isLatest(frame, frame.identifier)) {
          headers.deleted(frame.identifier, position(frame.line));
        }
      } else if (frame.hasHeader) {
        throw new BadRecord(
            "the OAI-PMH record holds no MARC record; harvest a MARCXML metadataPrefix");
      } else {
        throw new BadRecord("the record has no MARC leader or fields");
      }
    } catch (BadRecord e) {
      records.reject(position(frame.line), e);
    }
  }

  /** The nearest record with an OAI-PMH header, or else the record itself. */
  private Frame envelope(Frame record) {
    return record.hasHeader
        ? record
        : frames.reversed().stream().filter(outer -> outer.hasHeader).findFirst().orElse(record);
  }

  private void add(MarcXmlRecord read, Frame envelope) {
    read.endRecord();
    MarcRecord record = read.record();
    String named = envelope.identifier;
    String id =
        marcRecords.usesOaiIds() && !MarcRecords.isHoldings(record)
            ? headers.idIn(named)
            : marcRecords.idOf(record);
    if (envelope.deleted && record.hasLeader()) {
      record.markDeleted();
    }
    BadRecord fault = read.fault();
    if (fault != null) {
      throw fault;
    }
    if (!named.isEmpty() && !id.isEmpty() && MarcRecords.isBibliographic(record)) {
      headers.live(named, id);
    }
    if (named.isEmpty()
        && search.isInResponse()
        && !frames.isEmpty()
        && MarcRecords.isBibliographic(record)) {
      // SRU has no dates, but its pages may overlap too.
      isLatest(frames.getFirst(), id);
    }
    if (isLatest(envelope, named)) {
      marcRecords.add(record, id);
    }
  }

  /** Asks once for each header, under which a record may have holdings or continuations. */
  private boolean isLatest(Frame envelope, String name) {
    if (envelope.latest == null) {
      envelope.latest =
          name.isEmpty()
              || records
                  .sink()
                  .isLatest(new OaiHeader(name, envelope.datestamp, response.responseDate()));
    }
    return envelope.latest;
  }

  private int line() {
    return Objects.requireNonNull(document).line();
  }

  private String position(int line) {
    return "record " + count + " at line " + line;
  }

  private static boolean isMarc(String namespace) {
    return namespace.isEmpty() || namespace.contains("MARC") || namespace.contains("marc");
  }

  private Reader withoutKnown(Reader decoded) {
    Reader text = new WatchedText(decoded, records.faults());
    KnownRecords known = records.sink().known();
    return known == null
        ? text
        : new UnchangedXml(text, known, options, marcRecords, new Progress());
  }

  private final class Progress implements UnchangedXml.Parser {
    @Override
    public long endedElements() {
      return endedElements;
    }

    @Override
    public @Nullable String surroundings() {
      return afterBareRecord && depth > 0 ? Objects.requireNonNull(document).preamble() : null;
    }

    @Override
    public void pass() {
      count++;
      bytesInRecord = 0;
      response.countRecord();
    }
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
      // Its bytes grow by doubling, and are then copied into a chunk.
      memory.need(3 * bytesInRecord);
    }

    @Override
    public void close() {}
  }
}
