# 257 chosen names made a directory unlistable

- **Found by** an independent model-run test of permissions and guards.
- **Symptom.** Every listing of the directory through a mount gave `EOVERFLOW`.
- **Cause.** Directory offsets came from the unseeded XXH3 of the name, for which any number of collisions can be constructed. An offset has
  room for 256.
- **Fix.** XXH3 still selects the shard, and the other 47 to 54 bits come from SHA-256. That needs no key, so all mounts agree.
- **Test.** `NameFaultTest.ListsAnyNumberOfNamesWithOneShardHash`.
- **Cost.** One SHA-256 for each scanned name. The order of a listing, and its offsets, differ from those of earlier releases.
