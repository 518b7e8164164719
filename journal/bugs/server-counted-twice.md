# A server was counted twice if another server's address led to it

- **Found by** an independent model tester.
- **Symptom.** The address of the stopped jn3 led to jn2. `admin status --wait` succeeded, and stopping jn1 ended the service.
  By reading, a purge counted one checkpoint copy twice, and a backup one voter.
- **Cause.** A certificate proves a role, not a server ID. Only the journal port compared IDs.
- **Fix.** An administration call names its server in a header, and any other server refuses it.
- **Test.** `AdminServerTest.refusesCallThatIsAddressedToAnotherServer`; mutation `admin-server-id`.
- **Cost.** None measured. Earlier releases neither send nor check the header.
