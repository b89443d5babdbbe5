/* The state behind push and pull, as window.hpp has it, for the inline half of convey.h. Not for
 * users. Programs compile this layout in, so it changes only with the libraries' ABI version. */
#ifndef RELAY_BASE_WINDOW_H
#define RELAY_BASE_WINDOW_H

#include <stddef.h>
#include <stdint.h>

enum { relay_write_ahead_bytes = 320, relay_read_ahead_bytes = 3072, relay_escape_word = 0x9e37 };

typedef struct relay_turn {
  uint16_t link;
  uint16_t tag;
} relay_turn;

typedef struct relay_write_window {
  char* next;
  char* end;
  char* narrow_end;
  uint64_t constant;
} relay_write_window;

typedef struct relay_push_state {
  const relay_turn* turns;
  relay_write_window* windows;
  size_t record_bytes;
  unsigned targets;
  unsigned direct_targets;
} relay_push_state;

typedef struct relay_pull_state {
  const char* next;
  const char* end;
  const int* senders;
  size_t record_bytes;
  uint16_t tag_mask;
} relay_pull_state;

/* The beginnings of a Gate and of ThreadMarks, in detail/thread_guard.hpp. */
typedef struct relay_gate {
  uintptr_t key; /* The address of the marks of the one thread that may pass. */
} relay_gate;

typedef struct relay_thread_marks {
  const relay_gate* passing;
} relay_thread_marks;

/* The first member of a convey_t. Where the library has to see every call, the gate is one that
 * never opens, and the other pointers are null. */
typedef struct relay_windows {
  const relay_push_state* push;
  relay_pull_state* pull;
  size_t item_bytes; /* A multiple of 8. */
  void* aligned_item;
  const relay_gate* gate;
  relay_thread_marks* (*find_marks)(void); /* Those of the calling thread. */
} relay_windows;

#endif
