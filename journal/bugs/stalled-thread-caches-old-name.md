# A stalled thread left an old name in the kernel

**Found by** a review of the kernel's timeouts; a later review found that it is not impossible to fix.

**Symptom.** If a thread did not run for 0.25 s after the reply to its lookup, its kernel resolved a renamed directory, or showed old attributes, for up to 0.1 s. Render nodes are saturated.

**Cause.** A timeout is relative, and starts when the calling thread runs again.

**Fix.** Every timeout is 0, so the kernel asks the mount, which answers from its leases. **Invariant:** by default no answer depends on how soon a thread runs after a reply with a name or attributes.
`-o cached_paths` restores the timeouts, and `cached_reads` keeps those of regular files, without which each `read` would be a request.

By default that also ends the EBUSY of `umount` after another mount's change, and the wait of a rename for a busy directory.

**Tests.** `test_kernel_caches_no_name_and_no_attributes_by_default`, and `test_old_name_is_gone_after_a_thread_has_stalled_in_its_lookup`. The tests of cached names now run with the option.

**Cost.** Two requests to the mount for each component of a path, and no round trip. A `stat` of a path with four components took 103 to 109 µs instead of 16 to 26 µs (medians of three alternating runs, at a load average of 86 on 32 cores).

**Still open.** With either option, the bug remains. So does an old size beside a truncation whose thread stalls.
