package io.qjfs.hdfsimport;

import io.qjfs.namespace.token.StoredToken;
import io.qjfs.namespace.token.TokenIdentifier;
import io.qjfs.store.chunk.StoredRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;
import org.apache.hadoop.hdfs.server.namenode.FSImageFormatProtobuf.SectionName;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.SecretManagerSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.SecretManagerSection.DelegationKey;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.SecretManagerSection.PersistToken;

/** Converts an image's delegation tokens. HDFS derives a password; qjfs stores it. */
final class ImageTokens {
  private ImageTokens() {}

  static List<StoredRecord> readTokens(FsImageFile image, Refusals refusals) throws IOException {
    try (InputStream input = image.openSection(SectionName.SECRET_MANAGER)) {
      SecretManagerSection header = SecretManagerSection.parseDelimitedFrom(input);
      Map<Integer, HmacUtils> signersByKeyId = new HashMap<>();
      for (int index = 0; index < header.getNumKeys(); index++) {
        DelegationKey key = DelegationKey.parseDelimitedFrom(input);
        signersByKeyId.put(
            key.getId(), new HmacUtils(HmacAlgorithms.HMAC_SHA_1, key.getKey().toByteArray()));
      }
      List<StoredRecord> records = new ArrayList<>();
      for (int index = 0; index < header.getNumTokens(); index++) {
        PersistToken token = PersistToken.parseDelimitedFrom(input);
        HmacUtils signer = signersByKeyId.get(token.getMasterKeyId());
        if (signer != null) {
          records.add(convertToken(token, signer));
        } else {
          refusals.addText(
              "Delegation tokens without a master key (restart the NameNode to drop them)",
              "token %d of %s".formatted(token.getSequenceNumber(), token.getOwner()));
        }
      }
      return records;
    }
  }

  private static StoredRecord convertToken(PersistToken token, HmacUtils signer) {
    var identifier =
        new TokenIdentifier(
            token.getOwner(),
            token.getRenewer(),
            token.getRealUser(),
            token.getIssueDate(),
            token.getMaxDate(),
            token.getSequenceNumber());
    byte[] bytes = identifier.toBytes(token.getMasterKeyId());
    return new StoredToken(token.getExpiryDate(), signer.hmac(bytes), bytes).toRecord(identifier);
  }
}
