package io.qjfs.store;

import java.util.Arrays;

/** Encodes the entry names of checkpoint chunks for {@link ChunkNameReader}. Not thread-safe. */
final class ChunkNameWriter {
  /** An index then takes at most two bytes. */
  private static final int MAX_TEMPLATE_COUNT = (1 << 14) - 1;

  private final NameTemplates templates = new NameTemplates(MAX_TEMPLATE_COUNT);
  private final Dictionary.Reader<long[]> compiledTemplates = templates.newReader();
  private final Name template = new Name();

  /** The index in the current chunk, or 0, by index in {@code templates}. */
  private int[] chunkIndexes = new int[0];

  private int definitionCount;

  /** Writes {@code name} to {@code output}, and a new template to {@code definitions}. */
  void writeName(Name name, Name previousName, ByteWriter definitions, ByteWriter output) {
    NameCodec.extractTemplate(name, template);
    int index = templates.findOrAdmit(template);
    if (index == Dictionary.ABSENT) {
      output.writeVarint(0);
      writeDifference(name, previousName, output);
      return;
    }
    if (index >= chunkIndexes.length) {
      chunkIndexes = Arrays.copyOf(chunkIndexes, 2 * index);
    }
    if (chunkIndexes[index] == 0) {
      chunkIndexes[index] = ++definitionCount;
      definitions.writeByte(ChunkFormat.DEFINE_TEMPLATE);
      template.writeTo(definitions);
    }
    output.writeVarint(chunkIndexes[index]);
    NameCodec.packDigits(compiledTemplates.apply(index), name, output);
  }

  void clearDefinitions() {
    Arrays.fill(chunkIndexes, 0);
    definitionCount = 0;
  }

  /** Writes the lengths of the prefix and suffix shared with the previous name, then the rest. */
  private static void writeDifference(Name name, Name previousName, ByteWriter output) {
    int prefixLength = name.getCommonPrefixLength(previousName);
    int maxSuffixLength = Math.min(name.length, previousName.length) - prefixLength;
    int suffixLength = 0;
    while (suffixLength < maxSuffixLength
        && name.bytes[name.length - 1 - suffixLength]
            == previousName.bytes[previousName.length - 1 - suffixLength]) {
      suffixLength++;
    }
    output.writeVarint(prefixLength);
    output.writeVarint(suffixLength);
    output.writeByteString(name.bytes, prefixLength, name.length - prefixLength - suffixLength);
  }
}
