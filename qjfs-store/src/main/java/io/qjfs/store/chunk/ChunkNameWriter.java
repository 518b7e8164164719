package io.qjfs.store.chunk;

import io.qjfs.store.encoding.AdmissionFilter;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Dictionary;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.encoding.NameCodec;
import io.qjfs.store.encoding.NameTemplates;

/** Encodes the entry names of checkpoint chunks for {@link ChunkNameReader}. Not thread-safe. */
final class ChunkNameWriter {
  private final NameTemplates templates;
  private final NameCodec codec;
  private final Dictionary.Reader<long[]> compiledTemplates;
  private final boolean hasUpperCaseMarkers;
  private final ChunkIndexes indexes = new ChunkIndexes();

  ChunkNameWriter(NameTemplates templates, AdmissionFilter filter, int formatVersion) {
    hasUpperCaseMarkers = formatVersion >= ChunkFormat.DICTIONARIES_VERSION;
    this.templates = templates;
    codec = new NameCodec(templates, filter);
    compiledTemplates = templates.newReader();
  }

  /** Writes {@code name} to {@code output}, and a new template to {@code definitions}. */
  void writeName(Name name, Name previousName, ByteWriter definitions, ByteWriter output) {
    int index = codec.findTemplate(name);
    if (index != Dictionary.ABSENT
        && !hasUpperCaseMarkers
        && NameTemplates.hasUpperCaseMarker(compiledTemplates.apply(index))) {
      index = Dictionary.ABSENT;
    }
    if (indexes.addIfAbsent(index)) {
      byte[] template = templates.getTemplate(index);
      definitions.writeByte(ChunkFormat.DEFINE_TEMPLATE);
      definitions.writeByte(template.length);
      definitions.writeBytes(template, 0, template.length);
    }
    output.writeVarint(indexes.getChunkIndex(index));
    if (index == Dictionary.ABSENT) {
      writeDifference(name, previousName, output);
    } else {
      NameCodec.packDigits(compiledTemplates.apply(index), name, output);
    }
  }

  /** Writes {@code name} so that it depends on no template and no previous name. */
  static void writeWholeName(Name name, ByteWriter output) {
    output.writeVarint(Dictionary.ABSENT);
    writeDifference(name, new Name(), output);
  }

  void clearDefinitions() {
    indexes.clear();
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
