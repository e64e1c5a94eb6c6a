# `ftruncate` gave ECANCELED on a mount in its own PID namespace

Found by an independent model-run test of the clients.

**Symptom.** Beside `truncate` by path, 169 of 857 `ftruncate` calls failed.

**Cause.** All unknown threads share one count of announcements, which existed only while the file had a writer. A call that was announced before the `open` took the announcement of the `ftruncate`, which was then refused as a rollback.

**Fix.** The node also counts the earlier announcements, and a call without a handle uses those first. They never admit a truncation by handle, because they have not updated the size.

**Test.** `test_ftruncate_succeeds_beside_truncate_in_another_pid_namespace`. The tester's script had no failure in 915 calls.

**Cost.** None known.

**Left.** A failed write of an unknown thread cancels a simultaneous `ftruncate` of another. Beside two threads whose writes got ENOSPC, 20 of 20 calls gave ECANCELED:
`test_ftruncate_succeeds_beside_failed_writes_in_another_pid_namespace`.

**Withdrawn attempt.** A change admitted an unannounced truncation whose size is not the kernel's cached one. It was withdrawn after review, without a run: the kernel reads the size of a rollback
before the mount gets the request, and a `stat` can raise the cached size in between. The rollback would then be admitted, and delete another mount's appends.
