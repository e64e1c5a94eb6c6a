# `server recover` on a replaced server erased a working set

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A server died, a spare replaced it, and `server recover --accept-data-loss` on its directory exited with 0. Its epoch then overrode the three healthy members, which deleted their stores.

**Cause.** The guard looked the server up in the reported memberships, and passed if it was in none. The store did not know of its replacement.

**Fix.** The command reads the store first, and examines the set that the store names. It refuses while any member of that set has a usable replica, and while a known successor does not answer.

**Still possible.** If the command reaches no server of the set, it cannot tell a lost set from an unreachable one.

**Test.** `test_recover_refuses_a_replaced_server_of_a_working_set`. **Cost.** The store is opened twice.

**A moved member.** A later model-run test recovered from the old disk of a member that `server replace --address` had moved, which keeps the server index. The old server had exited before its store had the move.
It now waits for that write, and the command refuses a store whose membership names the same server with another address or id (`test_recover_refuses_the_old_disk_of_a_moved_member`).
Cost: such a store needs `server adopt` first, and after a move back its server needs an empty directory. A store that has not run since the move cannot know of it.
