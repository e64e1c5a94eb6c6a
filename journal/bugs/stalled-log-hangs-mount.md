# A stalled syslog daemon hung the mount

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Every call hung from the next log line on. A full pipe on the standard error did the same to servers and foreground mounts.
- **Cause:** The event loop wrote log lines with blocking calls.
- **Fix:** A thread writes to syslog, from a queue that drops its oldest lines. A line for the standard error is dropped if that is not writable; a
  queue would lose the last lines before a crash. A log file on a hung local disk still blocks.
- **Test:** `test_stalled_syslog_daemon_blocks_no_call` and `test_full_pipe_of_the_log_blocks_no_call`. It fails with 8e6d415.
- **Cost:** Log lines are lost while their reader is stalled. A background mount has one more thread, and the warnings of a mount that fails go to its
  caller only.
- **Second attempt:** An independent model-run test of the fix found that the library's new logger blocked in the same way. It uses the same sink
  (`test_full_pipe_of_the_log_blocks_no_library_call`).
