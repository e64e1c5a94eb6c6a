# A false ETXTBSY while a wiped server rejoined

- **Found by:** an independent model-run test with real programs.
- **Symptom:** A binary that had ended could not be opened for writing.
- **Cause:** The second of two checks failed at once if any replica had the marker, and a rebuilt replica is up to one exchange behind.
- **Fix:** The writer drops its marker, and repeats both checks for up to 2 s. Waiting with the marker held was rejected: a concurrent `execve` would
  then fail too.
- **Test:** `test_a_finished_executable_can_be_opened_for_writing_during_rebuilds`, which is a race. It failed with 8e6d415.
- **Cost:** None.
