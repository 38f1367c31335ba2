package org.evenmatch.serve;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The arguments of an OAI-PMH request, which are checked as far as their syntax goes. */
record OaiRequest(String verb, Map<String, String> arguments) {
  /** One of the protocol's errors. */
  static final class Refusal extends RuntimeException {
    final String code;

    Refusal(String code, String message) {
      super(message, null, false, false);
      this.code = code;
    }
  }

  static final String TOKEN = "resumptionToken";
  static final String FORMAT = "metadataPrefix";

  private static final Set<String> OF_LISTS = Set.of(FORMAT, "from", "until", "set", TOKEN);
  private static final Map<String, Set<String>> VERBS =
      Map.of(
          "Identify", Set.of(),
          "ListMetadataFormats", Set.of("identifier"),
          "ListSets", Set.of(TOKEN),
          "GetRecord", Set.of("identifier", FORMAT),
          "ListIdentifiers", OF_LISTS,
          "ListRecords", OF_LISTS);

  private static final int LONGEST = 1_000;
  private static final String NAME = "[A-Za-z0-9_.!~*'()-]+";
  private static final Pattern PREFIX = Pattern.compile(NAME);
  private static final Pattern SET = Pattern.compile(NAME + "(?::" + NAME + ")*+");
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "[A-Za-z][A-Za-z0-9+.-]*:(?!//)(?:[A-Za-z0-9_.!~*'();/?:@&=+$,-]|%\\p{XDigit}{2})++");
  private static final Pattern DATE =
      Pattern.compile("(?!0000)[0-9]{4}-[0-9]{2}-[0-9]{2}(T[0-9]{2}:[0-9]{2}:[0-9]{2}Z)?");
  private static final int DAY_LENGTH = "2000-01-01".length();

  static OaiRequest parse(@Nullable Map<String, List<String>> parameters) {
    if (parameters == null) {
      throw bad("the arguments are not percent-encoded UTF-8");
    }
    List<String> verbs = parameters.getOrDefault("verb", List.of());
    Set<String> allowed = verbs.size() == 1 ? VERBS.get(verbs.getFirst()) : null;
    if (allowed == null) {
      throw new Refusal("badVerb", "give one verb of " + new TreeSet<>(VERBS.keySet()));
    }
    Map<String, String> arguments = new TreeMap<>();
    parameters.forEach(
        (name, values) -> {
          if (!name.equals("verb") && !allowed.contains(name)) {
            throw bad(verbs.getFirst() + " takes no argument " + name);
          }
          if (values.size() > 1
              || values.getFirst().length() > LONGEST
              || !isWellFormed(name, values.getFirst())) {
            throw bad(name + " is repeated or malformed");
          }
          arguments.put(name, values.getFirst());
        });
    OaiRequest request = new OaiRequest(verbs.getFirst(), arguments);
    request.checkTogether(allowed);
    return request;
  }

  private static boolean isWellFormed(String name, String value) {
    return switch (name) {
      case FORMAT -> PREFIX.matcher(value).matches();
      case "set" -> SET.matcher(value).matches();
      case "identifier" -> IDENTIFIER.matcher(value).matches();
      case "from", "until" -> DATE.matcher(value).matches();
      default -> true;
    };
  }

  private void checkTogether(Set<String> allowed) {
    if (arguments.containsKey(TOKEN)) {
      if (arguments.size() > 2) {
        throw bad(TOKEN + " goes with no other argument");
      }
    } else if (allowed.contains(FORMAT) && !arguments.containsKey(FORMAT)) {
      throw bad(verb + " needs " + FORMAT);
    } else if (verb.equals("GetRecord") && !arguments.containsKey("identifier")) {
      throw bad("GetRecord needs identifier");
    }
    String from = arguments.get("from");
    String until = arguments.get("until");
    long span = before() - from();
    if (from != null && until != null && (span <= 0 || from.length() != until.length())) {
      throw bad("from must not be after until, and must have the same granularity");
    }
  }

  /** The earliest time that is wanted, in milliseconds. */
  long from() {
    String date = arguments.get("from");
    return date == null ? 0 : millis(date);
  }

  /** The first time that is too late. */
  long before() {
    String date = arguments.get("until");
    return date == null
        ? Long.MAX_VALUE
        : millis(date) + (date.length() == DAY_LENGTH ? Duration.ofDays(1).toMillis() : 1000);
  }

  private static long millis(String date) {
    try {
      String local = date.length() == DAY_LENGTH ? date + "T00:00:00" : date.replace("Z", "");
      return LocalDateTime.parse(local).toInstant(ZoneOffset.UTC).toEpochMilli();
    } catch (DateTimeException _) {
      throw bad(date + " is no date");
    }
  }

  private static Refusal bad(String message) {
    return new Refusal("badArgument", message);
  }
}
