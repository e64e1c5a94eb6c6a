# An old outage or one flipped bit gave EROFS

**Found by** independent model-run tests of the admitted bugs and of the gateways.

**Symptom.** A library session that had seen an outage 30 s earlier failed a call in a pause of 0.9 s. With one server down, a wrong bit in the length of a handshake record gave EROFS for 5 s.

**Cause.** A failure by silence never expired. A handshake waited 10 s for the bytes that the damaged length announced.

**Fix.** Such a failure is checked again after 5 s without a request. A record of the setup that stays incomplete for 2 s fails the connection, on both sides and for the greeting too, because its sender writes it in one call.

**Test.** `earlier_outage_fails_call_after_short_pause.py` and `damaged_handshake_length_fails_calls.py`.
**Cost.** In an outage by silence, a session without background probes that calls less often than every 5 s waits 5 s for each refusal.
