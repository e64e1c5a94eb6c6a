# `get -r` copied into a subdirectory of its destination

- **Found by** an independent model-run test of the clients, by reading.
- **Symptom.** If the source directory was replaced while the command stalled after creating DEST, the copy went to DEST/NAME.
- **Cause.** The second attempt resolved the destination again, which was now an existing directory.
- **Fix.** All attempts use the location of the first.
- **Test.** `test_get_keeps_its_destination_if_the_source_directory_is_replaced`.
- **Cost.** None is known; it was not measured.
