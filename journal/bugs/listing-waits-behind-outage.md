# A large listing waited behind others in an outage

- **Found by** an independent model-run test of the client's protocol.
- **Symptom.** With `outage_timeout`, the third large listing ignored `SIGKILL` and waited several timeouts, also if its own sets were
  healthy.
- **Cause.** Two loads kept the mount's two slots while they waited for a quorum, and the wait for a slot checks no signal.
- **Fix.** A load takes its slot for each page, and one whose set has no quorum does not count. The others then meet the outage themselves,
  or go on.
- **Test.** `NameOutageWaitTest.LargeListingsThatWaitForAQuorumDelayNoOtherListing`.
- **Cost.** In an outage, more than two loads can hold a partial batch.
