package org.evenmatch.train;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Changes values in valid YAML text, and leaves its comments, order and layout as they are. */
final class YamlEditor {
  private static final int MOST_CHARACTERS = 250_000;
  private static final Pattern PLAIN = Pattern.compile("[\\w.+<-]*");

  /**
   * A value and its place, in code points.
   *
   * @param children a list's elements, a mapping's keys and values in turn, or an alias's target
   */
  record Item(Event event, int start, int end, List<Item> children) {
    /** A mapping's values by key, with those that {@code <<} merges into it. */
    Map<String, Item> entries() {
      Map<String, Item> entries = new LinkedHashMap<>();
      if (!(event instanceof MappingStartEvent)) {
        children.forEach(merged -> merged.entries().forEach(entries::putIfAbsent));
        return entries;
      }
      for (int i = 0; i < children.size(); i += 2) {
        entries.put(children.get(i).text(), children.get(i + 1));
      }
      Item merged = entries.remove("<<");
      if (merged != null) {
        merged.entries().forEach(entries::putIfAbsent);
      }
      return entries;
    }

    List<Item> list(String key) {
      return Objects.requireNonNull(entries().get(key)).children();
    }

    boolean flag(String key) {
      Item value = entries().get(key);
      return value != null && Boolean.parseBoolean(value.text());
    }

    private String text() {
      return event instanceof ScalarEvent scalar ? scalar.getValue() : "";
    }

    /** The value on one line, without anchors and aliases. */
    String inline() {
      if (event instanceof ScalarEvent scalar) {
        return scalar.isPlain() && PLAIN.matcher(text()).matches()
            ? text()
            : Json.pretty(text()).strip();
      }
      if (event instanceof AliasEvent) {
        return children.getFirst().inline();
      }
      boolean mapping = event instanceof MappingStartEvent;
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < children.size(); i++) {
        line.append(i == 0 ? "" : mapping && i % 2 == 1 ? ": " : ", ")
            .append(children.get(i).inline());
        if (line.length() > MOST_CHARACTERS) {
          throw Failure.badInput("the job file is too long once its aliases are written out");
        }
      }
      return mapping ? "{" + line + "}" : "[" + line + "]";
    }
  }

  private record Edit(int start, int end, String text) {}

  private final int[] text;
  private final String newline;
  private final Map<Anchor, Item> anchors = new HashMap<>();
  private final List<Edit> edits = new ArrayList<>();
  private final Item root;

  YamlEditor(String yaml) {
    text = yaml.codePoints().toArray();
    newline = yaml.contains("\r\n") ? "\r\n" : "\n";
    LoadSettings settings = LoadSettings.builder().setBufferSize(yaml.length() + 1).build();
    Iterator<Event> events = new Parse(settings).parseString(yaml).iterator();
    Event first = events.next();
    while (!(first instanceof NodeEvent)) {
      first = events.next();
    }
    root = read(first, events);
  }

  /** Writes out the aliases under these keys of the root, and those that it merges. */
  static String withoutAliases(String yaml, Set<String> keys) {
    YamlEditor editor = new YamlEditor(yaml);
    List<Item> items = editor.root.children();
    for (int i = 0; i < items.size(); i += 2) {
      if (keys.contains(items.get(i).text()) || items.get(i).text().equals("<<")) {
        editor.writeOut(items.get(i + 1));
      }
    }
    return editor.edited();
  }

  private void writeOut(Item item) {
    if (item.event() instanceof AliasEvent) {
      edits.add(new Edit(item.start(), item.end(), item.inline()));
    } else {
      item.children().forEach(this::writeOut);
    }
  }

  private Item read(Event event, Iterator<Event> events) {
    Optional<Anchor> anchor = ((NodeEvent) event).getAnchor();
    int start = event.getStartMark().orElseThrow().getIndex();
    int end = event.getEndMark().orElseThrow().getIndex();
    if (event instanceof AliasEvent) {
      return new Item(event, start, end, List.of(anchor.map(anchors::get).orElseThrow()));
    }
    List<Item> children = new ArrayList<>();
    if (event instanceof CollectionStartEvent collection) {
      Event next = events.next();
      for (; !(next instanceof CollectionEndEvent); next = events.next()) {
        children.add(read(next, events));
      }
      end =
          collection.isFlow()
              ? next.getEndMark().orElseThrow().getIndex()
              : children.getLast().end();
    }
    Item item = new Item(event, start, end, children);
    anchor.ifPresent(name -> anchors.put(name, item));
    return item;
  }

  Item root() {
    return root;
  }

  /** Replaces a key's value, or adds the key at the end of a mapping that is not empty. */
  void set(Item mapping, String key, String value) {
    Item old = mapping.entries().get(key);
    int end = mapping.children().getLast().end();
    if (old != null) {
      edits.add(new Edit(old.start(), old.end(), old.start() == old.end() ? " " + value : value));
    } else if (((CollectionStartEvent) mapping.event()).isFlow()) {
      edits.add(new Edit(end, end, ", " + key + ": " + value));
    } else {
      // A block scalar ends after its line break, and any other value before a comment.
      end -= text[end - 1] == '\n' ? newline.length() : 0;
      while (end < text.length && text[end] != '\n' && text[end] != '\r') {
        end++;
      }
      int column = mapping.children().getFirst().event().getStartMark().orElseThrow().getColumn();
      edits.add(new Edit(end, end, newline + " ".repeat(column) + key + ": " + value));
    }
  }

  /** The text with all changes. Keys that were added at one place keep their order. */
  String edited() {
    StringBuilder out = new StringBuilder();
    int done = 0;
    for (Edit edit :
        edits.stream()
            .sorted(
                Comparator.comparingInt(Edit::start)
                    .thenComparing(edit -> !edit.text().startsWith(" ")))
            .toList()) {
      out.append(new String(text, done, edit.start() - done)).append(edit.text());
      done = edit.end();
    }
    return out.append(new String(text, done, text.length - done)).toString();
  }
}
