# Two old replicas served while the recovered set was down

**Found by** a model-run review of the proof in [the first fix](old-replicas-form-second-set.md), which ignored the other sets.

**Symptom.** With all three new members down, the replicas that `server recover` had declared lost voted again, beside a running second set.

**Cause.** Every set stored the lost addresses, but only the recovered one contacted them.

**Fix.** Each member also stores the latest membership of every other set with lost replicas, and sends it to those addresses four times per lease, from its start on.
A replica ignores such a membership below the minimum epoch of an adoption, so a set can still return to backups from before its recovery.

**Tests.** `LostReplicasOfTwoSetsTest`, `test_another_set_stops_old_replicas`. `AClientThatHasSeenTheRecoveryRefusesThem` covers what already held.

**Cost.** Each member pings a recovered set once a second, and makes four requests or connection attempts a second to each lost address that no member has.

**The rest cannot be fixed.** Call a process informed if a chain of messages leads to it from the recovered store. An informed client counts only votes of the new epoch,
and one whose file lacks the old addresses never contacts them. What remains is a client with those addresses and two old replicas, none of which receives a message from an informed process.
Their disks, files and messages are then the same as in a run without a recovery, in which the other servers are down or cut off. In that run they must serve, because two members of a set are reachable.
So they serve in both. Waiting for a witness in another set would stop a healthy set whenever its witness is down, and a cluster of one set has none.
An epoch in `cluster.toml` would inform only the clients that get the new file, as new addresses already do, and release 0.2.0 would refuse that file.

**A regression, found by an independent model-run test of this fix.** A restored set on release 0.2.0 obeyed the relayed membership. The header now has a clock that this release refuses.
