// Where the log goes. A reader that has stalled costs log lines, and never blocks an event loop.
#pragma once

namespace mendfs {

void LogToStandardError();

// Starts a thread, so call it after the last fork.
void LogToSyslog();

}  // namespace mendfs
