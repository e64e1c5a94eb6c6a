# Calls by path gave ESTALE after a pause

- **Found by:** an independent model-run test of the library and the file commands.
- **Symptom:** `MakeDirectory`, `Rename` and `Unlink` through a symbolic link failed with ESTALE after their process had been stopped for 15 s.
- **Cause:** `ResolvePath` returned the ESTALE of a link that had been replaced and deleted between its lookup and its read.
- **Fix:** `ResolvePath` walks again on ESTALE, and so does `ReadFile`.
- **Test:** `test_paused_client_gets_no_estale_by_path`. It fails with 8e6d415, and the finder's script now passes.
- **Cost:** None.
