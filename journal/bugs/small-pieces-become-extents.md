# Each piece of a `ByteSource` became an extent

- **Found by** an independent model-run test of the clients.
- **Symptom.** `PublishFile` took 81, 296 and 590 s for 0.5, 1 and 1.5 million pieces of 16 bytes, and would have reached the limit of the extent map.
- **Cause.** Each piece was one write, with its own blob.
- **Fix.** The library joins pieces of up to 64 KiB into buffers of almost 1 MiB. It yields between them, so a source that delivers at once does not stop the event loop.
- **Tests.** `test_small_pieces_of_a_stream_share_a_blob` and `LibraryTest.JoinsSmallPiecesOfAStreamInOrder`.
- **Cost.** One copy of the small pieces.
