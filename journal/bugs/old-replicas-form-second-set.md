# Two old replicas formed a second set after `server recover`

**Found by** a model-run review, and shown on real processes by an independent model-run test of the known bugs.

**Symptom.** The two replicas that were declared lost booted while the survivor was down. A client with the old configuration read old data from them, and its writes were lost later.

**Cause.** They knew only the survivor's address, and the new members did not contact theirs.

**Fix.** A member stores the addresses of its peers, and `server recover` records them as lost. The members exchange these records, and send their header four times per lease to each address that no member has.
An old replica waits one lease before it votes, and stores the later epoch before it exits or retires.

**Two mistakes of the first version.** It covered only changed addresses, and so missed a set that spares had completed. And a backup that was recovered on other machines would have stopped the original servers.
A record therefore names the survivor's address too, and applies only while the configuration has one of the two.

**Tests.** `LostReplicasTest`, which checks the time, and `test_old_replicas_form_no_second_set`.

**Cost.** A larger metadata row. Each member of a recovered set sends four requests or connection attempts a second to each such address, without an end.

**What cannot be fixed.** If no message of a new member arrives within that lease, the run is, to the old servers and their client, identical to one in which the third server is merely down.
In that run they must serve, because a set survives the loss of any one server. `test_isolated_old_replicas_form_no_second_set` is expected to fail.

**A test that depended on the schedule.** The new row changed the simulator's schedule, and `ExpiredPathIsRenewedInOneRoundTrip` then had two slow walks of 7, where it allowed one.
Of 105 walks, 13 were slow before the change and 12 after it, so about one schedule in five fails that limit. The test now allows 5 of 21, with the same latencies.
