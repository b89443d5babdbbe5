// Appends a line to this host's file of events, which launchers.py reads.
#pragma once
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

inline void note(const char* event, int value) {
  char host[64]{};
  gethostname(host, sizeof host - 1);
  const int file = open(host, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
  dprintf(file, "%s %d\n", event, value);
  close(file);
}
