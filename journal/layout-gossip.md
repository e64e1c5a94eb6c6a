# The layout, and how it spreads

**Problem.** Every program read the sets from its configuration file, and a server's index followed from its position there. Growth must work without a new file on thousands of machines,
and a cluster that never grows must send no further request.

The layout is one register in slot 0 (`cluster/layout.h`). Commands change it by compare-and-swap, and each server stores a copy beside its slot map.

## Spreading it

| option | result |
|---|---|
| Every server polls the register every 5 s. | The first design. It adds requests to every cluster, and all of them go to one set. |
| The command announces the change to all servers. | Nobody learns a change whose command dies before the announcement. |
| The command first announces an empty version 1. Only servers with a layout do anything: the members of the register's set poll it, and each server sends its copy to one other server every 5 s. | Kept. |
| Skip the servers that have confirmed the version. | **Wrong**: a server that is restored from a backup has lost what it confirmed, and its set must learn that it has given slots away. The 32 KiB are sent each time. |

A change starts from the newer of the register and the copies, because `server recover` can roll the register back.

## Server indexes

The guide had told operators to append spares to the file, so the machines of one cluster may disagree on the number of servers. The first header assumed that they agree. The layout therefore lists every server after the
initial sets, also the spares that only a file had, and a file names the first index of each added set.

## Scans while slots move

`fsck` and `repair` walk whole sets for hours. The plan was to pause the moves, but a killed command would leave the cluster paused, and a pause does not stop a move that is about to commit.
Instead each page is followed by a request for that set's slot map. A set erases a slot only after it has stored the move, so an unchanged map proves that the page was complete. A slot that has moved
continues at its new set, from the next key (`tools/admin/slot_coverage`).

## What the trials found

- A new mount failed after the set of the root was removed. The file marked that set as removed, the client therefore did not search for its servers, and that search is how it learns the slot map. Running mounts were not affected.
- `server recover` with the original file would not have asked the spares that were added later. It now takes them from a running server, and refuses if the survivor's copy has servers that it does not know.
- The simulator kept one session for all commands, and hid two faults of a new process. Its first call to a set is in epoch 0, so `set remove` took a set with a later epoch for silent (`client/layout/call_members.h`).
  And after one failed fetch of the layout, `rebalance status` printed the initial targets (`MapRefresher::FetchLayout`).
- A server that had missed its replacement stayed a voter of a removed set for ever. It now erases its store and becomes a spare.
- `set remove` was to refuse the last initial set without `--force`. It rewrites the file and prints a warning instead, because a cluster that began with one set could otherwise never follow the guide.

A client stores no map. One that starts with a file whose servers are all gone needs the new file.
