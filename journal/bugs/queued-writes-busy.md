# A lone client got EBUSY for its queued writes

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** Of 40,000 outstanding writes to one file, over 36,000 failed. So did most of 6,000 publishes onto one name.
- **Cause:** A value holds a limited number of edits or receipts. All queued calls competed for them in retry loops, which charged their 20 s.
- **Fix:** `UpdateLimiter` admits 128 edits of a file and 32 publishes onto a name for each session, in order. The others wait without a retry loop,
  and check every 2 s for an outage, so that their timeouts do not add up.
- **Test:** `test_scenario_has_no_failed_call[queued_writes]` and `[queued_publishes]`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** A map entry for each running edit. A queued call notices an outage up to 2 s late.
- **Second attempt:** An independent model-run test of the fix found the same EBUSY for queued renames onto one name and hard links of one file. They
  take a permit too (`[queued_renames]`, `[queued_links]`).
