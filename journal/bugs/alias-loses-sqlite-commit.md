# SQLite lost a commit after another client had renamed an ancestor

- **Found by:** an independent model-run test of the clients.
- **Symptom:** On a mount in its own PID namespace, two processes in WAL mode each committed a row, one through the old path and one through the new. One row was stored.
- **Cause:** The renamed directory got an alias, so the files below it seemed to have moved, and got aliases too. The WAL index then had two page caches, whose mapping locks did not conflict.
- **Fix:** A file has moved only if its name or its parent's file id differs. If an index still gets two nodes, as after its own rename, the second cannot lock it while the first has.
- **Tests:** `tests/cluster/test_kernel_aliases.py`. No cost is known.
