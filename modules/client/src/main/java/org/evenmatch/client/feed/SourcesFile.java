package org.evenmatch.client.feed;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.client.SettingsFiles;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.storage.BucketUrl;
import org.jspecify.annotations.Nullable;

/** The file that names the feeds of a data set. */
public record SourcesFile(String dataset, List<Feed> feeds) {
  private static final List<String> OF_DUMPS = List.of("max_shrink", "whole", "allow_lost_fields");
  private static final Set<String> FLAGS =
      Set.of("whole", "allow_lost_fields", "prefixed_ids", "later_wins");
  private static final List<String> KEYS =
      Stream.of(
              List.of("dumps", "changes", "deletions", "order", "oai", "metadata_prefix", "set"),
              ReadOptions.PARSE_PARAMETERS,
              List.of("suppressed", "prefixed_ids", "later_wins", "rejects", "deletions_id", "pad"),
              OF_DUMPS)
          .flatMap(List::stream)
          .toList();

  /** Refuses a file with any mistake, so that no source is loaded by a wrong reading. */
  public static SourcesFile read(Path file) throws IOException {
    if (!(SettingsFiles.readTexts(file) instanceof Map<?, ?> top)
        || top.size() != 2
        || !(top.get("dataset") instanceof String dataset)
        || !(top.get("sources") instanceof Map<?, ?> sources)
        || sources.isEmpty()) {
      throw Failure.badInput(
          file + " needs just two keys: dataset with a name, and sources with a map of them");
    }
    List<Feed> feeds = new ArrayList<>();
    sources.forEach(
        (name, settings) -> {
          try {
            if (!(name instanceof String source)) {
              throw Failure.badInput("this is not a name");
            }
            feeds.add(feed(source, settings(settings), file));
          } catch (Failure | InvalidPathException e) {
            throw Failure.badInput("%s: source %s: %s".formatted(file, name, e.getMessage()));
          }
        });
    return new SourcesFile(dataset, feeds);
  }

  private static Map<String, String> settings(@Nullable Object given) {
    if (!(given instanceof Map<?, ?> map)) {
      throw Failure.badInput("give it settings, such as {dumps: FOLDER}");
    }
    Map<String, String> settings = new HashMap<>();
    map.forEach(
        (written, value) -> {
          String key = String.valueOf(written).replace('-', '_');
          if (!KEYS.contains(key)) {
            throw Failure.badInput(
                "unknown key '%s'; the keys are %s".formatted(written, String.join(", ", KEYS)));
          }
          if (!(value instanceof String text) || text.isEmpty() || settings.containsKey(key)) {
            throw Failure.badInput(key + " needs one value");
          }
          if (FLAGS.contains(key) && !text.matches("(?i)true|false")) {
            throw Failure.badInput(key + " is true or false");
          }
          settings.put(key, FLAGS.contains(key) ? text.toLowerCase(Locale.ROOT) : text);
        });
    return settings;
  }

  private static Feed feed(String source, Map<String, String> settings, Path file) {
    Map<Feed.Kind, String> folders = new EnumMap<>(Feed.Kind.class);
    for (Feed.Kind kind : Feed.Kind.values()) {
      String place = settings.get(kind.name().toLowerCase(Locale.ROOT));
      if (place != null) {
        folders.put(kind, BucketUrl.isOne(place) ? place : beside(file, place).toString());
      }
    }
    String oai = settings.get("oai");
    if (folders.isEmpty() == (oai == null)) {
      throw Failure.badInput("give either oai, or any of dumps, changes and deletions");
    }
    if (folders.values().stream().distinct().count() < folders.size()) {
      throw Failure.badInput("dumps, changes and deletions each need a folder of their own");
    }
    require(settings, oai != null, "oai", List.of("metadata_prefix", "set"));
    require(settings, oai == null, "a folder", List.of("format", "order"));
    require(settings, oai != null || settings.containsKey("dumps"), "dumps or oai", OF_DUMPS);
    require(
        settings, settings.containsKey("deletions"), "deletions", List.of("deletions_id", "pad"));
    Map<String, String> reading = new LinkedHashMap<>(settings);
    reading.put("source", source);
    if (oai != null) {
      reading.putIfAbsent("id", ReadOptions.OAI_ID);
    }
    Map<String, String> ofDumps = new TreeMap<>(settings);
    ofDumps.keySet().retainAll(OF_DUMPS);
    String rejects = settings.get("rejects");
    return new Feed(
        source,
        folders,
        order(settings.get("order")),
        oai == null
            ? null
            : new Feed.Repository(
                address(oai),
                settings.getOrDefault("metadata_prefix", "marc21"),
                settings.get("set")),
        ReadOptions.fromParameters(reading::get),
        ofDumps,
        settings.get("deletions_id"),
        settings.get("pad"),
        rejects == null ? null : beside(file, rejects));
  }

  private static @Nullable Pattern order(@Nullable String text) {
    try {
      return text == null ? null : Pattern.compile(text);
    } catch (PatternSyntaxException e) {
      throw Failure.badInput("order is no regular expression: " + e.getDescription());
    }
  }

  private static void require(
      Map<String, String> settings, boolean met, String what, List<String> keys) {
    for (String key : keys) {
      if (!met && settings.containsKey(key)) {
        throw Failure.badInput(key + " needs " + what);
      }
    }
  }

  private static Path beside(Path file, String path) {
    if (path.contains("://")) {
      throw Failure.badInput("'" + path + "' is not a path on this machine");
    }
    return file.resolveSibling(path);
  }

  private static URI address(String text) {
    try {
      URI address = new URI(text);
      if (Objects.toString(address.getScheme()).matches("(?i)https?")
          && address.getHost() != null
          && address.getUserInfo() == null
          && address.getFragment() == null
          && !Objects.toString(address.getQuery()).matches("(.*&)?verb=.*")) {
        return address;
      }
    } catch (URISyntaxException _) {
      // The message below says what is wanted.
    }
    throw Failure.badInput("oai is the server's http or https address, without a verb or a user");
  }
}
