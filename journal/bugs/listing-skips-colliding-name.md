# A listing skipped the second of two names with one hash

- **Found by** reasoning about [directory offsets](../directory-offsets.md), and shown with two names from a hash search.
- **Symptom.** A read that resumed between two names whose hashes agree in 47 to 54 bits skipped the second if the first had been removed.
- **Cause.** The last 8 bits of the offset were an index among such names, which a removal shifts.
- **Fix.** They now select a bit of a second SHA-256 that is set for the names still to come, and clear for the others. That holds whichever names are removed.
- **Test.** `DirectoryCollisionTest.ResumesBetweenNamesWithOneHash`.
- **Cost.** If none of the 255 bits separates the names, the listing gives `EOVERFLOW`. The calculated probability is 2^-105 for two names, and 2% for each position among six.
  Six such names take a search of about 2^41 hashes; the former limit was 256 names.
