# A legal directory move gave ELOOP

- **Found by** reasoning about [deep moves](../deep-moves.md).
- **Symptom.** After another mount had moved the destination below more than 2,048 directories that this mount had never looked up, a move into it gave `ELOOP`.
- **Cause.** The search for ancestors had that limit, because it holds the kernel's rename mutex.
- **Fix.** It has the limit of every move, 65,536 ancestors.
- **Test.** `DeepMoveTest.UnknownAncestorsAreNoLoop`. On two real mounts, a move below 2,500 unknown ancestors gave `ELOOP` before, and now took 0.28 s.
- **Cost.** Such a move takes one round trip for each unknown ancestor, during which the other renames between directories of that mount wait. Other mounts do not.
