/** Runs google-java-format with the given options on every main, test and experiment source file. */
void main(String[] options) throws Exception {
  try (var paths = Files.walk(Path.of("."))) {
    var sources =
        paths.map(Path::toString).filter(path -> path.matches(".*/(src/(main|test)/java|experiments)/.*\\.java"));
    com.google.googlejavaformat.java.Main.main(
        Stream.concat(Stream.of(options), sources).toArray(String[]::new));
  }
}
