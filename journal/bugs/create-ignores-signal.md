# `open(O_CREAT)` ignored a caught signal during an outage

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With `outage_timeout`, 6 of 24 creating processes were still blocked 15 s after SIGINT.
- **Cause:** The wait for the new file's report ignored caught signals, so that an applied create would not give EINTR. Its refusal was EIO already.
- **Fix:** The wait no longer ignores them.
- **Test:** `test_caught_signal_ends_a_create_in_an_outage`, a race. The tester's script passes its 20 outages.
- **Cost:** None.
