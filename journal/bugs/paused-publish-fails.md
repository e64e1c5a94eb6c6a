# `PublishFile` and `put` gave EROFS after a pause of 25 s

- **Found by** an independent model-run test of the clients.
- **Symptom.** A suspended `put` failed on a healthy cluster: "the unnamed file expired".
- **Cause.** The unnamed file was reported as open only after 0.5 s, and had until then the 10 s of any orphan.
- **Fix.** Content of up to four chunks is still in memory, and is stored again, in up to three attempts. Longer content cannot be read again, so its file is reported before it is created.
- **Test.** `PausedPublishTest.PauseBeforeTheLinkCausesNoError`.
- **Cost.** One more round to disk for a file above 4 MiB, or one that arrives in more than four pieces. Not timed.
