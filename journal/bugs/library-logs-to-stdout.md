# The library logged into the program's standard output

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** A program that printed a file got the line "evicted 1 expired lock holders" in front of it.
- **Cause:** The library used spdlog's default logger, which writes to the standard output and belongs to the application.
- **Fix:** The library's thread has its own logger, to the standard error, or the logger that the program has registered as `mendfs`. Changing the
  default logger was rejected, because it would redirect the application's own lines.
- **Test:** `test_library_logs_to_the_standard_error`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** A program that received the slow calls through its default logger must register a logger named `mendfs`.
