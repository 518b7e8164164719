package io.qjfs.store.chunk;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameCodec;
import io.qjfs.store.encoding.NameTemplates;
import java.util.Arrays;

/** Decodes one chunk's entry names, which {@link ChunkNameWriter} writes. Not thread-safe. */
final class ChunkNameReader {
  private final NameTemplates templates;
  private final Dictionary.Reader<long[]> storeTemplates;
  private final Name template = new Name();

  // By index in the current chunk, which starts at 1.
  private long[][] compiledTemplates = new long[1][];
  private int[] storeIndexes = new int[1];

  private int definitionCount;
  private int formatVersion;

  ChunkNameReader(NameTemplates templates) {
    this.templates = templates;
    storeTemplates = templates.newReader();
  }

  void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  void readDefinition(ByteReader input) {
    template.readFrom(input);
    if (++definitionCount == storeIndexes.length) {
      compiledTemplates = Arrays.copyOf(compiledTemplates, 2 * definitionCount);
      storeIndexes = Arrays.copyOf(storeIndexes, 2 * definitionCount);
    }
    boolean hasUpperCaseMarkers = formatVersion >= ChunkFormat.DICTIONARIES_VERSION;
    int storeIndex = hasUpperCaseMarkers ? templates.internTemplate(template) : Dictionary.ABSENT;
    storeIndexes[definitionCount] = storeIndex;
    compiledTemplates[definitionCount] =
        storeIndex == Dictionary.ABSENT
            ? NameTemplates.compileTemplate(template.toArray(), hasUpperCaseMarkers)
            : storeTemplates.apply(storeIndex);
  }

  void readName(ByteReader input, Name previousName, Name result) {
    int index =
        formatVersion >= ChunkFormat.TEMPLATES_VERSION
            ? input.readBoundedInt("templateIndex", definitionCount)
            : 0;
    if (index == 0) {
      readDifference(input, previousName, result);
    } else {
      NameCodec.unpackDigits(compiledTemplates[index], input, result);
      result.templateIndex = storeIndexes[index];
    }
  }

  private static void readDifference(ByteReader input, Name previousName, Name result) {
    int prefixLength = input.readBoundedInt("prefixLength", previousName.length);
    int suffixLength = input.readBoundedInt("suffixLength", previousName.length - prefixLength);
    int middleLength =
        input.readBoundedInt("middleLength", Name.MAX_LENGTH - prefixLength - suffixLength);
    int suffixOffset = prefixLength + middleLength;
    Bytes.copyWords(previousName.bytes, 0, result.bytes, 0, prefixLength);
    Bytes.copyWords(
        input.getArray(), input.skipBytes(middleLength), result.bytes, prefixLength, middleLength);
    Bytes.copyWords(
        previousName.bytes,
        previousName.length - suffixLength,
        result.bytes,
        suffixOffset,
        suffixLength);
    result.setLength(suffixOffset + suffixLength);
  }
}
