# Incomplete messages have no limit for the whole server (open)

**Found by** a model-run review. `KnownIssueIncompleteMessagesStayWithinTheMemoryLimitOfRequests` holds more than 1 GiB on 129 authenticated connections.

**Cause.** The limit on requests counts a message only once it is complete. TCP's keepalive frees that of a dead client after about 30 s, but not that of a frozen one.

**Options, none of them built.** Each replaces a use of memory with errors when thousands of correct clients write to one server.

| option | why not |
|---|---|
| Stop reading new large messages above a limit. | A paused client sees no progress, and takes the server for failed. Frozen senders keep the others paused. |
| Close the oldest incomplete message's connection above a limit. | Senders share the link equally, so each can be closed before it has finished. |
| Close only connections without progress. | That is no bound. |
