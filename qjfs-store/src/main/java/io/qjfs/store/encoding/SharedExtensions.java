package io.qjfs.store.encoding;

import java.util.function.Function;

/** The dictionary of extensions that many inodes have, such as inherited ACLs. Thread-safe. */
public final class SharedExtensions {
  /** Enough for the longest ACL with names of usual length. */
  private static final int MAX_EXTENSION_BYTES = 2048;

  private final Dictionary<byte[]> dictionary;

  public SharedExtensions(int maxExtensionCount) {
    dictionary = new Dictionary<>(maxExtensionCount, Function.identity());
  }

  /** Returns the index of {@code extension}, or {@link Dictionary#ABSENT} if it is not shared. */
  public int findOrAdmit(byte[] extension, AdmissionFilter filter) {
    if (extension.length == 0 || extension.length > MAX_EXTENSION_BYTES) {
      return Dictionary.ABSENT;
    }
    long hash = Hashing.mixBytes(0, extension);
    int index = dictionary.findIndex(hash, extension, 0, extension.length);
    return index == Dictionary.ABSENT && filter.admitKey(hash) ? internExtension(extension) : index;
  }

  /** Returns the index of {@code extension}, or {@link Dictionary#ABSENT} if it cannot be added. */
  public int internExtension(byte[] extension) {
    return dictionary.internKey(Hashing.mixBytes(0, extension), extension, 0, extension.length);
  }

  public Dictionary.Reader<byte[]> newReader() {
    return dictionary.newReader();
  }

  public Dictionary<?> getDictionary() {
    return dictionary;
  }
}
