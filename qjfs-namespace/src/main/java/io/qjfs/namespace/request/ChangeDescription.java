package io.qjfs.namespace.request;

import org.jspecify.annotations.Nullable;

/**
 * The audit log fields of a change. They are unescaped client input.
 *
 * @param source the path or other object that the change addresses
 * @param destination the new path of a rename
 * @param detail the principal arguments, such as the new permission
 */
public record ChangeDescription(
    String source, @Nullable String destination, @Nullable String detail) {
  public ChangeDescription(String source) {
    this(source, null, null);
  }
}
