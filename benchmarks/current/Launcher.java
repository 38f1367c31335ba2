import module java.base;

/** The command line of the release under test. */
record Launcher(Path path, Path connectionFile, Path scratch) {
  /** Returns the standard output. */
  String run(Object... arguments) {
    return read(out -> new String(out.readAllBytes(), StandardCharsets.UTF_8).strip(), arguments);
  }

  /** Streams the cells of a CSV table whose values need no quotes. */
  void rows(Consumer<String[]> rows, Object... arguments) {
    read(
        out -> {
          new BufferedReader(new InputStreamReader(out, StandardCharsets.UTF_8), 1 << 16)
              .lines()
              .skip(1)
              .forEach(line -> rows.accept(line.split(",", -1)));
          return null;
        },
        arguments);
  }

  interface Output<T> {
    T read(InputStream out) throws IOException;
  }

  /** An argument may be a list of arguments. */
  <T> T read(Output<T> output, Object... arguments) {
    List<String> command =
        Stream.concat(Stream.of(path), Stream.of(arguments))
            .flatMap(each -> each instanceof List<?> list ? list.stream() : Stream.of(each))
            .map(String::valueOf)
            .toList();
    try {
      Path errors = Files.createTempFile(scratch, "errors", ".txt");
      ProcessBuilder builder = new ProcessBuilder(command).redirectError(errors.toFile());
      builder.environment().put("EVENMATCH_CLUSTER", connectionFile.toString());
      Process process = builder.start();
      T result = output.read(process.getInputStream());
      if (process.waitFor() != 0) {
        throw new IllegalStateException(command + " failed: " + Files.readString(errors));
      }
      Files.delete(errors);
      return result;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
