# A binary that the library had closed gave ETXTBSY after its writer's exit

- **Found by** an independent model-run test of the clients.
- **Symptom.** After `Create`, `Write`, `Close` and `exit(0)`, `execve` on a mount failed.
- **Cause.** The end of the writer's marker was reported 0.5 s after the close, and a dead client keeps its markers for 5 minutes.
- **Fix.** The library's close reports it at once, and waits up to one round timeout for a quorum.
- **Test.** `LibraryCloseTest.ClosedExecutableRunsWithoutFurtherWorkOfItsWriter`.
- **Cost.** One round to disk for the close of an executable that was open for writing.
