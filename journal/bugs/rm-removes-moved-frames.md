# `mendfs rm -r` removed frames of a directory that had moved out

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** The command was paused, a shot was moved out of its tree, and it then removed 256 of the shot's frames.

**Cause.** It checked its path every 256 names, and an unlink that had started went on after any pause.

**Fix.** Invariant: an unlink is committed for sending only while the command holds the leases on the names of its path, which a move recalls. The commit checks that before its accept, and otherwise looks the path up again.
An accept that was sent before the move can still take effect after it. A name that the replicas do not lease is looked up within 2 s before each unlink, and one below depth 256 at intervals.

**Still open.** The script failed once after this change, on a loaded machine: 29 frames were removed. The probable cause is a stop between the check and the write to the socket, which no check in the client can exclude.
The servers would have to refuse an accept after the expiry of its leases. That was not tried.

**Test.** The find's script, marked as an open race. **Cost.** A cached lookup for each component and unlink.
