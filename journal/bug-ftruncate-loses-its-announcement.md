# `ftruncate` gave ECANCELED on a mount in its own PID namespace

Found by an independent model-run test of the clients.

**Symptom.** Beside `truncate` by path, 169 of 857 `ftruncate` calls failed.

**Cause.** All unknown threads share one count of announcements, which existed only while the file had a writer. A call that was announced before the `open` took the announcement of the `ftruncate`, which was then refused as a rollback.

**Fix.** The node also counts the earlier announcements, and a call without a handle uses those first. They never admit a truncation by handle, because they have not updated the size.

**Test.** `test_ftruncate_succeeds_beside_truncate_in_another_pid_namespace`. The tester's script had no failure in 915 calls.

**Cost.** None known. By reading, a failed write of an unknown thread still cancels a simultaneous `ftruncate` of another: admitting it could admit that write's rollback.
