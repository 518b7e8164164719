package io.qjfs.store;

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
  private boolean hasTemplateIndexes;

  ChunkNameReader(NameTemplates templates) {
    this.templates = templates;
    storeTemplates = templates.newReader();
  }

  void setFormatVersion(int formatVersion) {
    hasTemplateIndexes = formatVersion != ChunkFormat.VERSION_WITHOUT_TEMPLATES;
  }

  void readDefinition(ByteReader input) {
    template.readFrom(input);
    if (++definitionCount == storeIndexes.length) {
      compiledTemplates = Arrays.copyOf(compiledTemplates, 2 * definitionCount);
      storeIndexes = Arrays.copyOf(storeIndexes, 2 * definitionCount);
    }
    int storeIndex = templates.internTemplate(template);
    storeIndexes[definitionCount] = storeIndex;
    compiledTemplates[definitionCount] =
        storeIndex == Dictionary.ABSENT
            ? NameTemplates.compileTemplate(template.toArray())
            : storeTemplates.apply(storeIndex);
  }

  void readName(ByteReader input, Name previousName, Name result) {
    int index = hasTemplateIndexes ? input.readBoundedInt("templateIndex", definitionCount) : 0;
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
