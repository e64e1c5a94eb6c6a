# Traffic had no keyed integrity check by default

- **Found by:** the project's own review.
- **Symptom:** Whoever was on the network path could change authenticated traffic, also that of admin connections.
- **Cause:** `encryption` was off by default.
- **Fix:** It is on for `format cluster`, and for a file without the key. `cluster up` turns it off, because it uses only loopback addresses. Files
  that an earlier release wrote have an explicit `false`, which keeps its meaning.
- **Test:** `test_new_cluster_is_encrypted_by_default` and `test_configuration_without_the_key_encrypts_traffic`. It fails with 8e6d415.
- **Cost:** The CPU time of docs/security.md, measured earlier: about 1.4 times for small messages, and 3.7 times for 1 MiB.
