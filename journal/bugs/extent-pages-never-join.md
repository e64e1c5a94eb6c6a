# A small file gave EFBIG after many rewrites

**Found by** an independent model-run test that followed earlier testers' leads. Each MiB of a file got 150,000 small writes and was then overwritten in one call.
At 15 MiB, and never over 320,000 extents, every write failed with EFBIG. The documented limit is at least 4 million extents.

**Cause.** The limit counts pages. A merge split full pages and dropped empty ones, but kept a page of one extent for each page that an overwrite had covered.

**Fix.** A merge joins neighbours that have fewer than 512 extents together (`JoinPages` in `client/extent_edits`). The average page is then half full, so
16,384 pages hold 4 million extents. A page's count follows from the size of its blob. The halves of a split have 513 together, so a sequential writer joins nothing.

**Test.** `ExtentPagesTest.OverwritesJoinPages` had 15 pages without the fix, and has one.

**Cost.** A merge loads and rewrites up to 32 more pages. The format is unchanged, and the next merges also join the pages of an existing file.
A file that had already reached the limit takes no write, and so gets no merge: it has to be copied.
