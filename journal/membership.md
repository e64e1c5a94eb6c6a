# Membership of a set

**Problem.** A rebuilt or replaced replica must void the votes of its predecessor, and running clients must find a new
address. With spares, several servers may also want to change one set at once, and a server may serve another set later.

**First design: generations.** Each replica had a generation and an optional address. Copies merged by maximum, and the epoch was the sum. No set was
special, so 4,000 reconnecting clients had no hot spot. But concurrent replacements of two members void both, and a server's index fixed its set.

**Choice.** A membership is an explicit epoch and three members. A member is a server index, which never changes, a random id of the store, an optional address, and
the cause of its joining, from which every member logs the same line. Copies merge by the highest epoch, because each epoch has one membership.

| where the next membership is chosen | verdict |
|---|---|
| a central table | One set's outage would stop every repair. |
| unanimous peers without ballots | Three members can each vote against another, and deadlock. |
| an ordinary register of the set | Passes the model. But it needs a key kind and a value that `fsck`, the value rules, salvage, full disks and both copies would have to know. |
| **one Paxos instance per epoch, in the metadata row** | Chosen. A learner has no vote to copy, since its epoch's instance starts empty. |

No healer sees that instance, so a value that one member accepted could be adopted days later, by the replacement of another member, and leave one voter. Members therefore
finish such a proposal after 3 s, and `heal wait` waits for that.

**Ids have 32 bits**, so a stored generation is an id as it stands, and the epoch of a converted directory is the old sum. Drawn ids have the top bit set.

**Connections name the member index, not the id.** A reply carries the epoch, and two voters of one epoch at different indexes of one set are distinct members. Naming
the id would have closed every connection at each rebuild. A server outside the sets matches any member index, and refuses everything but its status.

**Trap.** A learner that showed its new epoch to clients and then died would leave them with ballots that no voter
accepts. Only a voter reports an epoch for ballots, and only once it is on its disk. Addresses may come from any server.

**Tombstones during a rebuild.** Nothing is dropped unless both peers have been seen voting in the current epoch.
