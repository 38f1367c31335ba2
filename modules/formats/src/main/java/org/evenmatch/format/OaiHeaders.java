package org.evenmatch.format;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Turns the deletions of an OAI-PMH harvest into deletions of ids. A deletion has only an
 * identifier such as {@code oai:example.org:42}, and the harvest's other records show which part of
 * it is the id.
 */
final class OaiHeaders {
  private static final int MOST_WAITING = 10_000;
  private static final int MOST_PREFIXES = 1000;

  private record Header(String identifier, String position) {}

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final List<Header> waiting = new ArrayList<>();

  /** What stands before the ids in the identifiers of bibliographic records. */
  private final Set<String> prefixes = new HashSet<>();

  /** A record whose identifier does not end in its id. */
  private @Nullable String mismatch;

  private @Nullable Header firstApplied;

  /** The first record whose identifier has more digits before its 001, which may be chance. */
  private @Nullable Header firstLonger;

  private boolean allLonger = true;

  OaiHeaders(ChunkBuilder records, MarcRecords marc) {
    this.records = records;
    this.marc = marc;
  }

  /** Hears of a bibliographic record before it is added. Other kinds may be numbered apart. */
  void live(String identifier, String id) {
    if (endsIn(identifier, id)) {
      if (prefixes.size() < MOST_PREFIXES) {
        prefixes.add(identifier.substring(0, identifier.length() - id.length()));
      }
    } else if (mismatch == null) {
      mismatch = identifier + " has the id " + id;
      if (firstApplied != null) {
        throw records.unreadable(firstApplied.position(), unknownId(firstApplied));
      }
    }
    flush();
  }

  private static boolean endsIn(String identifier, String id) {
    int start = identifier.length() - id.length();
    return identifier.endsWith(id)
        && (start == 0 || !Character.isDigit(identifier.charAt(start - 1)));
  }

  /**
   * The id that an identifier gives, if ids are taken from there. An end with a prefix left in it
   * would miss the record that a dump has loaded.
   *
   * @param number the record's 001, or ""
   */
  String idIn(String identifier, String number, String position) {
    if (!marc.usesOaiEnds()) {
      return identifier;
    }
    String end = identifier.replaceFirst("^oai:[^:]*:", "");
    boolean prefixed =
        number.isEmpty() ? end.equals(identifier) && end.contains(":") : endsIn(end, number);
    if (prefixed && !end.equals(number)) {
      throw otherForm(new Header(identifier, position));
    }
    if (!number.isEmpty()) {
      boolean longer = end.endsWith(number) && !end.equals(number);
      if (longer && end.substring(0, end.length() - number.length()).matches("0+")) {
        throw otherForm(new Header(identifier, position));
      }
      allLonger &= longer;
      firstLonger = firstLonger == null && longer ? new Header(identifier, position) : firstLonger;
    }
    return end;
  }

  private Failure otherForm(Header header) {
    return records.unreadable(
        header.position(),
        ("--id oai-end wants identifiers of the form oai:REPOSITORY:001, and %s has another;"
                + " leave --id out, or load all of this source with --id oai")
            .formatted(header.identifier()));
  }

  /** Ends the file. Digits before the 001 of every record are a prefix too. */
  void finish() {
    if (firstLonger != null && allLonger) {
      throw otherForm(firstLonger);
    }
    flush();
  }

  void deleted(String identifier, String position) {
    waiting.add(new Header(identifier, position));
    if (marc.usesOaiIds()
        || !prefixes.isEmpty()
        || mismatch != null
        || waiting.size() == MOST_WAITING) {
      flush();
    }
  }

  /** Applies the deletions that waited for a record to show how ids are spelled. */
  private void flush() {
    for (Header deletion : waiting) {
      try {
        marc.delete(idOf(deletion));
        firstApplied = firstApplied == null ? deletion : firstApplied;
      } catch (BadRecord e) {
        records.reject(deletion.position(), BadRecord.withoutId(e.reason()));
      }
    }
    waiting.clear();
  }

  private String idOf(Header deletion) {
    String identifier = deletion.identifier();
    if (marc.usesOaiIds()) {
      return idIn(identifier, "", deletion.position());
    }
    if (mismatch != null) {
      throw new BadRecord(unknownId(deletion));
    }
    List<String> fitting = prefixes.stream().filter(identifier::startsWith).toList();
    if (fitting.size() != 1) {
      throw new BadRecord(
          ("the OAI-PMH deletion of %s does not tell the record's id, and no record in the file shows it;"
                  + " if ids are what follows oai:REPOSITORY:, add --id oai-end, or else load all of this source with --id oai")
              .formatted(identifier));
    }
    return identifier.substring(fitting.getFirst().length());
  }

  private String unknownId(Header deletion) {
    return "the OAI-PMH deletion of %s does not tell the record's id, as %s; load all of this source with --id oai"
        .formatted(deletion.identifier(), mismatch);
  }
}
