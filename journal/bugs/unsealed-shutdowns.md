# A shutdown gave up its seal

**Found by** an independent model-run test of reboots.

**Symptom.** A reboot beside a dead peer stopped the set until an operator acted, if flushes took 600 ms, or if the signal came while the store was opening. The server had exited with 0. After a crash and a restart, a shutdown could also name the dead peer as its witness.

**Cause.** The shutdown had 1 s. Its signal had no memory. A tie between two silent peers went to the lower index.

**Fix.** An orderly shutdown seals the log or exits with 1.

- The request lasts, so it reaches a server that is opening its store, changing its role or recovering from an I/O error. A server with a dead or unusable store exits at once.
- The seal may take 80 s, and one write 10 s. The unit allows 120 s. A second signal still ends the shutdown, but with an error.
- Among silent peers, one that is stored as lagging comes last. One that answers as stalled precedes both.

**Test.** `reboot_with_busy_disk_waits_for_dead_peer.py`, `shutdown_during_start_waits_for_dead_peer.py` with and without `--after-crash`, and `WitnessTest.AShutdownDuringTheStartSealsTheLog`.
**Cost.** A server with a hung disk takes 10 s to give up, not 1 s.
