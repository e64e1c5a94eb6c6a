# One full bucket stopped all reports of open files

- **Found by** an independent model-run test of permissions and guards.
- **Symptom.** One user created 20,001 FIFOs whose ids hash to one bucket. Every other user of that mount then lost open unlinked files.
- **Cause.** The replicas refuse a whole report with an oversized bucket, the client limited only the total, and the hash is predictable.
- **Fix.** A file goes into the next bucket that has space, and both sides search from its own bucket on. Stored rows and messages are
  unchanged.
- **Rejected.** A seeded hash relies on a secret, and changes the meaning of stored rows.
- **Test.** `SilentClientTest.FilesBeyondTheLimitOfTheirBucketAreReported`.
- **Cost.** The first open of a file searches 64 buckets.
