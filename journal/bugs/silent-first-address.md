# A host's second address was never tried if the first dropped packets

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A healthy set gave EROFS.
- **Cause:** Each attempt started at the first address, and spent its whole time there.
- **Fix:** An attempt starts after the address of the last one, unless that connected.
- **Test:** `test_second_address_is_used_if_the_first_drops_packets`. It fails with 8e6d415.
- **Cost:** One counter for each server address.
