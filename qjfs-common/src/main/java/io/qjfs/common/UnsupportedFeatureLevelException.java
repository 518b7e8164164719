package io.qjfs.common;

/** Intact data that only a later release can read. It must not be treated as damaged. */
public final class UnsupportedFeatureLevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedFeatureLevelException(int number) {
    super(
        ("The namespace has featureLevel=%d, but this release reads at most featureLevel=%d."
                + " Start this server with the release that the other servers run.")
            .formatted(number, FeatureLevel.LATEST.getNumber()));
  }
}
