# Generations per replica instead of a map register

**Problem.** A rebuilt or replaced replica must void the votes of its predecessor, and running clients must find a new
address. The starting design keeps a cluster map in a register on the first set, and an epoch per set.

**Choice.** Each replica has a generation and an optional address. Copies merge by maximum, and the epoch is the sum. A
client that sees a higher epoch asks that server for the membership. No set is special, so 4,000 reconnecting clients
have no hot spot. The price is that the set count is fixed; keys start with their slot so that this can change later.

**Trap.** A learner that showed its new epoch to clients and then died would leave them with ballots that no voter
accepts. Only a voter reports an epoch, and only once it is on its disk.

**Tombstones during a rebuild.** `reports_of_one_epoch` became a simpler rule: drop nothing unless both peers have been
seen voting in the current epoch.
