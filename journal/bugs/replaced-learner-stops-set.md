# The successor of a learner could not take over from the last voter

**Found by** an earlier model-run review; an independent model-run test then showed it on real processes.

**Symptom.** A spare died as a learner, a second one replaced it, and a peer lost its disk. The set stayed down beside two complete replicas.

**Cause.** A learner knew only its direct predecessor, which had no complete records.

**Fix.** Skipping a member is safe only with proof that it never voted. A learner now votes only after one peer has stored that it may. Its successor asks both peers, in the new epoch, for the last voter that they know. If they agree, it stores that id and log position, and takes over from the retired server that has the id. Inheriting the predecessor whenever the member is not known to have voted would lose writes: only the dead peer may have known.

**Test.** `ReplacedSuccessorTest.TheSuccessorOfALearnerTakesOverFromTheLastVoter`. `AVoterThatOnePeerHasNotSeenIsNotSkipped` checks the refusal, and passes on the earlier release too.

**Cost.** One round trip and one sync before a learner votes, and a metadata row. Without an answer from both peers the set still waits.
