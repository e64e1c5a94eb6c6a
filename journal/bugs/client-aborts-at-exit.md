# A global client, or `exit`, aborted the program

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** `SSL_new` failed at exit, and outstanding calls were dropped.
- **Cause:** OpenSSL's exit handler ran before the destructor of a global client, and beside the client's thread.
- **Fix:** The library initializes OpenSSL without that handler when it is loaded, which precedes any use by `main`. A program that initializes
  OpenSSL and only then loads the library with `dlopen` still has the handler (`test_exit_does_not_abort_if_openssl_was_initialized_first`).
  Stopping the clients' threads from that handler would make a later destructor of a client hang, and was not tried.
- **Test:** `test_exit_beside_a_publish_does_not_abort`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** OpenSSL's global memory is not freed at exit.
