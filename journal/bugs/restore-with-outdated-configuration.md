# A restore served with a file that lacked sets, or hid one

**Found by** independent model-run tests of the known issues and of the operator's tools.

**Symptom.** A backup from before a growth, started with its own `cluster.toml`, served old files and lost an acknowledged write. With a backup from before `set remove` and the current file, `status` was healthy while half of the files gave EIO.

**Cause.** The restored servers ask only the sets of their file. [No server can tell](../slot-gates.md#a-backup-from-before-the-growth) the first case from a cluster that never grew, so I found no refusal that needs no input:
the stores, the file and the keys of a backup agree with each other.

**Fix.** `server adopt` needs `--set-count` unless a member runs, which knows the layout. It refuses a file with another count, and stores the count, so that a server that later starts with a shorter file serves nothing.
It refuses a removed server. `status` is unavailable while the slot map has slots on a removed set.

**Limit.** An operator who copies the count from the outdated file still gets the old behaviour.

**Tests.** `test_restored_growth.py`, which was expected to fail, and `test_restored_removed_set.py`. The tests and scripts that adopt a stopped cluster gained the argument.

**Cost.** One required argument, also for the move of a whole cluster.
