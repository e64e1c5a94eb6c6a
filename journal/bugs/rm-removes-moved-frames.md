# `mendfs rm -r` removed frames of a directory that had moved out

**Found by** an independent model-run test of the admitted bugs.

**Symptom.** The command was paused, a shot was moved out of its tree, and it then removed 256 of the shot's frames.

**Cause.** It checked its path every 256 names, and an unlink that had started went on after any pause.

**Fix.** Invariant: an unlink is sent only while the command holds the leases on the names of its path, which a move recalls. The commit checks that before its accept, and otherwise looks the path up again.
An accept that was sent before the move can still take effect after it. A name that the replicas do not lease is looked up within 2 s before each unlink, and one below depth 256 at intervals.

**Test.** The find's script. **Cost.** A cached lookup for each component and unlink.
