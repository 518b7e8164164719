# `tls.subjects` did not exclude the generated certificates

- **Found by:** an independent model tester.
- **Symptom:** a replaced `admin` certificate could still run administrator calls.
- **Cause:** the generated subject of every name was always a member.
- **Fix:** generated subjects are members only without `tls.subjects`. Keeping them for unlisted names was rejected: an
  omitted name would silently stay open to every trusted authority.
- **Test:** `TlsIdentityTest.subjectsExcludeGeneratedCertificates`.
- **Cost:** a site that lists only some names must add the others before the upgrade.
