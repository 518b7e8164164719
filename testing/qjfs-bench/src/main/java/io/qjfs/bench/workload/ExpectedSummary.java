package io.qjfs.bench.workload;

import static io.qjfs.bench.workload.ExpectedInode.UNKNOWN;

import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;

/** What a content summary must say. A quota of {@link ExpectedInode#UNKNOWN} is not checked. */
record ExpectedSummary(SiteInode.Summary totals, long nameQuota, long spaceQuota) {
  static ExpectedSummary createForWrittenFiles(long fileCount, long directoryCount, long length) {
    return new ExpectedSummary(
        new SiteInode.Summary(fileCount, directoryCount, length, length * SiteModel.REPLICATION),
        UNKNOWN,
        UNKNOWN);
  }
}
