package org.evenmatch.api;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.MultiPart;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.parquet.ParquetFooter;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Role;
import org.evenmatch.service.load.Datasets;
import org.jspecify.annotations.Nullable;

/** A request as an endpoint sees it. A malformed value is bad input. */
final class ApiRequest {
  /** The limit on a body that is held in memory: a job file or a form. */
  static final int MAX_TEXT_BYTES = 4 << 20;

  /** A longer one needs a share of the heap. */
  private static final int SHORT_TEXT_BYTES = 16 << 10;

  /** The parser refuses a longer job file at once. */
  private static final int MAX_JOB_CHARS = 500_000;

  private final Request request;
  private final InputStream body;
  private final RunningRequest running;
  private final Map<String, String> variables;
  private final @Nullable String callerSource;
  private final Set<String> known;

  /** Not Jetty's Fields, which copy all values of a name for each one that is added. */
  private final MultiMap<String> parameters = new MultiMap<>();

  private Consumer<String> warning = _ -> {};

  ApiRequest(
      Request request,
      InputStream body,
      RunningRequest running,
      Route route,
      Map<String, String> variables,
      @Nullable String callerSource)
      throws IOException {
    this.callerSource = callerSource;
    this.request = request;
    this.body = body;
    this.running = running;
    this.variables = variables;
    known = route.parameters();
    decode(Objects.requireNonNullElse(request.getHttpURI().getQuery(), ""));
    if (route.takesForm() && !known.contains("file")) {
      readForm();
    }
  }

  void onWarning(Consumer<String> listener) {
    warning = listener;
  }

  /**
   * Gives the caller the one warning of an answer that has no place for it. It precedes the body.
   */
  void warn(String text) {
    warning.accept(text);
  }

  /** Adds the parameters in the body to those of the query. */
  void readForm() throws IOException {
    decode(text());
  }

  private void decode(String encoded) {
    try {
      UrlEncoded.decodeUtf8To(encoded, 0, encoded.length(), parameters::add);
    } catch (IllegalArgumentException | IllegalStateException _) {
      throw Failure.badInput("the parameters are not percent-encoded UTF-8");
    }
    for (String name : parameters.keySet()) {
      if (!known.contains(name)) {
        throw Failure.badInput(
            "unknown parameter '" + name + "'; known here: " + new TreeSet<>(known));
      }
    }
  }

  /** Waits for a share of the heap, which the request keeps until its answer has been sent. */
  void takeShare(MemoryUse use) {
    running.takeShare(use);
  }

  /** Waits for an eighth of a look-up's share, which holds a few pages of a file. */
  void takeSmallShare() {
    running.takeShare(MemoryUse.LOOK_UP, budget().quota(MemoryUse.LOOK_UP).share() / 8);
  }

  /** See {@link RunningRequest#takeSearchShare}. */
  void takeSearchShare(boolean quick) {
    running.takeSearchShare(quick);
  }

  /** Gives the share back for a wait, as for a run or for the log, and then takes it again. */
  <T> T waiting(Supplier<T> wait) {
    MemoryUse use = running.shareUse();
    if (use == null || running.holdsBody()) {
      return wait.get();
    }
    running.giveShareBack();
    T result = wait.get();
    running.takeShare(use);
    return result;
  }

  /** Runs part of a download, and reserves the {@code WorkingMemory} that it announces. */
  void reserving(Runnable work) {
    var _ =
        Uncheck.get(
            () ->
                running.reserving(
                    () -> {
                      work.run();
                      return true;
                    }));
  }

  /** Waits for a permit, which the request keeps to its end. */
  void takeTurn(Semaphore turn) {
    running.takeTurn(turn);
  }

  /** See {@link RunningRequest#atEnd}. */
  void atEnd(Runnable action) {
    running.atEnd(action);
  }

  boolean isHead() {
    return HttpMethod.HEAD.is(request.getMethod());
  }

  MemoryBudget budget() {
    return running.budget();
  }

  Role role() {
    return TlsRpc.role(request);
  }

  boolean readOnly() {
    return role() == Role.READ_ONLY;
  }

  /** The source whose credential sent the request. Null for the other roles. */
  @Nullable String callerSource() {
    return callerSource;
  }

  String variable(String name) {
    return Objects.requireNonNull(variables.get(name));
  }

  Map<String, String> variables() {
    return variables;
  }

  /** Those that the request has. */
  Set<String> parameterNames() {
    return parameters.keySet();
  }

  List<String> all(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  @Nullable String optional(String name) {
    List<String> values = all(name);
    if (values.size() > 1) {
      throw Failure.badInput("the parameter '" + name + "' is given more than once");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  String required(String name) {
    String value = optional(name);
    if (value == null) {
      throw Failure.badInput("the parameter '" + name + "' is missing");
    }
    return value;
  }

  boolean flag(String name) {
    String value = Objects.requireNonNullElse(optional(name), "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw Failure.badInput(name + " must be true or false, not '" + value + "'");
    }
    return value.equals("true");
  }

  @Nullable Double number(String name) {
    String value = optional(name);
    try {
      Double number = value == null ? null : Double.valueOf(value);
      if (number == null || !number.isNaN()) {
        return number;
      }
    } catch (NumberFormatException _) {
      // Refused below.
    }
    throw Failure.badInput(name + " must be a number, not '" + value + "'");
  }

  int integer(String name, int fallback, int least, int most) {
    Double value = number(name);
    if (value == null) {
      return fallback;
    }
    if (value < least || value > most || value != Math.rint(value)) {
      throw Failure.badInput(name + " must be a whole number from " + least + " to " + most);
    }
    return value.intValue();
  }

  /** The key under which a repeated request is applied once. */
  String idempotencyKey() {
    String key = request.getHeaders().get("Idempotency-Key");
    return key == null ? UUID.randomUUID().toString() : NameRules.key(key);
  }

  long position() {
    String position = required("position");
    if (!position.matches("[0-9]{1,18}")) {
      throw Failure.badInput("position must be a whole number, not '" + position + "'");
    }
    return Long.parseLong(position);
  }

  InputStream body() {
    return body;
  }

  /** The whole body as a job file, which is short enough to be held while a run lasts. */
  String jobFile() throws IOException {
    String text = text();
    if (text.length() <= MAX_JOB_CHARS) {
      running.giveShareBack();
    }
    return text;
  }

  /** The whole body, as UTF-8. For a long one, the request keeps a share to its end. */
  String text() throws IOException {
    if (request.getLength() <= MAX_TEXT_BYTES) {
      ByteArrayOutputStream read = new ByteArrayOutputStream();
      read.write(body.readNBytes(SHORT_TEXT_BYTES));
      if (read.size() == SHORT_TEXT_BYTES) {
        running.holdBody();
        read.write(body.readNBytes(MAX_TEXT_BYTES));
      }
      return text(new ByteArrayInputStream(read.toByteArray()));
    }
    throw tooLong();
  }

  /** A short text in UTF-8. */
  static String text(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(MAX_TEXT_BYTES + 1);
    if (bytes.length > MAX_TEXT_BYTES) {
      throw tooLong();
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw Failure.badInput("the text is not UTF-8");
    }
  }

  private static HttpFailure tooLong() {
    return new HttpFailure(
        413,
        Failure.badInput("the request is over the limit of " + (MAX_TEXT_BYTES >> 20) + " MiB"));
  }

  boolean isMultipart() {
    return contentType().toLowerCase(Locale.ROOT).startsWith("multipart/");
  }

  /** Whether the body has the type that curl gives it, with -d as with --data-binary. */
  boolean isTypedAsForm() {
    return contentType().toLowerCase(Locale.ROOT).startsWith("application/x-www-form-urlencoded");
  }

  private String contentType() {
    return Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.CONTENT_TYPE), "");
  }

  /** The files of a multipart body, or else the body as one file. */
  Iterator<Datasets.File> files() throws IOException {
    running.admitLoad();
    return files(body);
  }

  private Iterator<Datasets.File> files(InputStream body) throws IOException {
    if (!isMultipart()) {
      String name = Objects.requireNonNullElse(optional("file"), "request");
      byte[] footer = body.readNBytes(integer("footer_bytes", 0, 0, ParquetFooter.MAX_BYTES));
      return List.of(new Datasets.File(name, body, footer, isTypedAsForm())).iterator();
    }
    String boundary = MultiPart.extractBoundary(contentType());
    if (boundary == null || boundary.isEmpty()) {
      throw Failure.badInput("the multipart request has no boundary");
    }
    return new MultipartFiles(boundary, body);
  }

  /**
   * Copies the files until the request ends, so that a slow caller holds next to no memory.
   *
   * @param copies a permit for each request that may have such copies at once
   * @param tooLong the refusal of files that have over {@code mostBytes} together
   */
  CopiedFiles copyFiles(Semaphore copies, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    running.giveShareBack();
    running.admitCopy(copies);
    return copy(() -> {}, mostBytes, tooLong);
  }

  /** The same for a request without a share, which needs no permit if its files are small. */
  CopiedFiles copySearchFiles(Semaphore copies, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    return copy(() -> running.admitCopy(copies), mostBytes, tooLong);
  }

  private CopiedFiles copy(Runnable admission, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    CopiedFiles copied = new CopiedFiles(running.scratch(), admission);
    atEnd(() -> IOUtils.closeQuietly(copied));
    copied.addAll(files(body), mostBytes, tooLong);
    return copied;
  }
}
