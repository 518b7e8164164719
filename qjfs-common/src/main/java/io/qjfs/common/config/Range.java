package io.qjfs.common.config;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Inclusive bounds of a number, or of a duration in milliseconds. Without this annotation a number
 * must not be negative.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
@interface Range {
  long min() default 0;

  long max() default Long.MAX_VALUE;

  long HOUR_MILLIS = 3_600_000;

  /** Small multiples of it still fit a count of nanoseconds. */
  long DECADE_MILLIS = 3650 * 24 * HOUR_MILLIS;
}
