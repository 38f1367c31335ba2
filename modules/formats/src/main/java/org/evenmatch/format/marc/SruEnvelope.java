package org.evenmatch.format.marc;

import org.evenmatch.format.OaiPage;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.jspecify.annotations.Nullable;

/** Reads an SRU response's place in its result, and reports that as a page of a harvest. */
final class SruEnvelope {
  private static final int LONGEST_TEXT = 300;

  private final ChunkBuilder records;
  private final StringBuilder text = new StringBuilder();
  private long total = -1;
  private long first = -1;
  private long next = -1;
  private long count;
  private boolean inDiagnostics;
  private boolean inResponse;
  private boolean noHits;
  private @Nullable String diagnostic;

  SruEnvelope(ChunkBuilder records) {
    this.records = records;
  }

  boolean isInResponse() {
    return inResponse;
  }

  /** Whether the server has found nothing, and has no complaint either. */
  boolean hasNoHits() {
    return noHits && diagnostic == null;
  }

  /** The server's latest complaint. */
  @Nullable String diagnostic() {
    return diagnostic;
  }

  void start(String name) {
    inResponse |= name.equals("searchRetrieveResponse");
    text.setLength(0);
    inDiagnostics |= name.equals("diagnostics");
  }

  void characters(char[] chars, int start, int length) {
    text.append(chars, start, Math.min(length, LONGEST_TEXT - text.length()));
  }

  void end(String name, int line) {
    switch (name) {
      case "numberOfRecords" -> total = number();
      case "recordData" -> count++;
      case "recordPosition" -> first = first < 0 ? number() : first;
      case "nextRecordPosition" -> next = number();
      case "diagnostics" -> inDiagnostics = false;
      case "uri", "message" -> {
        if (inDiagnostics) {
          diagnostic = "the SRU server reports " + text.toString().strip();
          records.faults().flaw("line " + line, diagnostic);
        }
      }
      case "searchRetrieveResponse" -> endPage();
      default -> {}
    }
  }

  /** Both kinds of position are optional, and some servers give a next one beyond the end. */
  private void endPage() {
    long after = next > 0 || first < 0 ? next : first + count;
    String token = after > 0 && after <= total ? Long.toString(after) : "";
    long cursor = after > 0 ? after - 1 - count : -1;
    records
        .sink()
        .harvested(new OaiPage(records.fileName(), "", "", "", token, cursor, total, count));
    noHits |= total == 0;
    inResponse = false;
    total = -1;
    first = -1;
    next = -1;
    count = 0;
  }

  private long number() {
    return OaiEnvelope.number(text.toString().strip());
  }
}
