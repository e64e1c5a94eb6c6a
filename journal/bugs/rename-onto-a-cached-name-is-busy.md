# A rename onto a cached name gives EBUSY (open)

- **Found by** a comparison of the documents with the promises.
- **Symptom.** A rename over a directory failed at once with `EBUSY`, if another mount moved two successive directories away from a name that the kernel had cached.
- **Cause.** The [repeated call](live-directory-marked-removed.md) still counted each directory with a cached name as a possible target of the kernel, and cannot be repeated again.
- **Attempt.** A repeated call uses no cached name, so it needs no condition after a lookup of its own. Any other call is a first attempt.
- **Reverted.** In an independent model-run test, mounts in another PID namespace then gave `ESTALE` instead, and an earlier call's failed lookup could pass for that of the repetition.
- **Also.** For a caller in another PID namespace, see `queued-rename-is-stale.md`.
- **Test.** `test_rename_onto_a_cached_name_whose_directories_move_away_succeeds`, on real mounts. It failed in 3 of 3 runs without the fix.
