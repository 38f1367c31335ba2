package org.evenmatch.format.marc;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Turns the deletions of an OAI-PMH harvest into deletions of ids. A deletion has only an
 * identifier such as {@code oai:example.org:42}, and {@code --oai-prefix} or else the harvest's
 * other records show which part of it is the id.
 */
final class OaiHeaders {
  private static final int MOST_WAITING = 10_000;
  private static final int MOST_PREFIXES = 1000;

  private record Header(String identifier, String position) {}

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final @Nullable String statedPrefix;
  private final List<Header> waiting = new ArrayList<>();

  /** What stands before the ids in the identifiers of bibliographic records. */
  private final Set<String> prefixes = new HashSet<>();

  /** A record whose identifier does not end in its id. */
  private @Nullable String mismatch;

  private @Nullable Header firstApplied;

  OaiHeaders(ChunkBuilder records, MarcRecords marc, @Nullable String statedPrefix) {
    this.statedPrefix = statedPrefix;
    this.records = records;
    this.marc = marc;
  }

  /** Hears of a bibliographic record before it is added. Other kinds may be numbered apart. */
  void live(String identifier, String id) {
    if (marc.usesOaiIds()) {
      return;
    }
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

  /** The id that an identifier gives, if ids are taken from there. */
  String idIn(String identifier) {
    if (statedPrefix == null || identifier.isEmpty()) {
      return identifier;
    }
    if (!identifier.startsWith(statedPrefix) || identifier.equals(statedPrefix)) {
      throw new BadRecord(
          "the identifier %s has no id behind the --oai-prefix '%s'"
              .formatted(identifier, statedPrefix));
    }
    try {
      byte[] end = identifier.substring(statedPrefix.length()).getBytes(StandardCharsets.UTF_8);
      if (StandardCharsets.UTF_8.newEncoder().canEncode(identifier)) {
        ByteBuffer decoded = ByteBuffer.wrap(new PercentCodec().decode(end));
        return StandardCharsets.UTF_8.newDecoder().decode(decoded).toString();
      }
      throw BadRecord.badText("the identifier");
    } catch (DecoderException | CharacterCodingException _) {
      throw new BadRecord("the identifier " + identifier + " is not percent-encoded UTF-8");
    }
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
  void flush() {
    for (Header deletion : waiting) {
      try {
        marc.delete(idOf(deletion));
        firstApplied = firstApplied == null ? deletion : firstApplied;
      } catch (BadRecord e) {
        records.reject(deletion.position(), e);
      }
    }
    waiting.clear();
  }

  private String idOf(Header deletion) {
    String identifier = deletion.identifier();
    if (marc.usesOaiIds()) {
      return idIn(identifier);
    }
    if (mismatch != null) {
      throw new BadRecord(unknownId(deletion));
    }
    List<String> fitting = prefixes.stream().filter(identifier::startsWith).toList();
    if (fitting.size() != 1) {
      throw new BadRecord(
          ("the OAI-PMH deletion of %s does not tell the record's id, and no record in the file shows it;"
                  + " add --id oai-end and --oai-prefix with the text before the ids, or else load all of this source with --id oai")
              .formatted(identifier));
    }
    return identifier.substring(fitting.getFirst().length());
  }

  private String unknownId(Header deletion) {
    return "the OAI-PMH deletion of %s does not tell the record's id, as %s; load all of this source with --id oai"
        .formatted(deletion.identifier(), mismatch);
  }
}
