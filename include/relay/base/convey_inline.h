/* The usual case of convey_push(), convey_pull() and convey_apull(), without a call. Everything
 * else, such as a full buffer or misuse, is left to the library's function. Only convey.h includes
 * this. */
#ifndef RELAY_BASE_CONVEY_INLINE_H
#define RELAY_BASE_CONVEY_INLINE_H

#include "window.h"

#define RELAY_INLINE static __inline__ __attribute__((always_inline, unused))

RELAY_INLINE const relay_windows* relay_windows_of(const convey_t* conveyor) {
  return (const relay_windows*)(const void*)conveyor;
}

/* A word at a time, because the caller has usually just stored the item field by field, and a wider
 * load would have to wait until those stores have reached the cache. */
RELAY_INLINE void relay_copy_words(void* target, const void* source, size_t bytes) {
  size_t offset;
  /* Hides the objects, or the compiler would warn of sizes that this conveyor never has. */
  __asm__("" : "+r"(target), "+r"(source));
  __builtin_memcpy(target, source, 8);
  if (bytes == 8) return;
  __builtin_memcpy((char*)target + 8, (const char*)source + 8, 8);
  for (offset = 16; __builtin_expect(offset < bytes, 0); offset += 8) {
    __builtin_memcpy((char*)target + offset, (const char*)source + offset, 8);
  }
}

/* Whether the item suits a narrow window. */
RELAY_INLINE bool relay_suits(const relay_write_window* window, const void* item) {
  uint64_t first, second;
  __asm__("" : "+r"(item));
  __builtin_memcpy(&first, item, 8);
  __builtin_memcpy(&second, (const char*)item + 8, 8);
  return second == window->constant && first != relay_escape_word;
}

RELAY_INLINE void relay_write_record(relay_write_window* window, const void* item, size_t bytes,
                                     uint16_t tag, size_t record_bytes) {
  char* const record = window->next;
  window->next = record + record_bytes;
  __builtin_prefetch(record + relay_write_ahead_bytes, 1);
  relay_copy_words(record, item, bytes);
  __builtin_memcpy(record + bytes, &tag, sizeof tag);
}

/* The library's marks for this thread, once a call in this source file has asked for them. */
static __thread relay_thread_marks* relay_known_marks __attribute__((unused));

RELAY_INLINE void relay_leave_gate(relay_thread_marks* marks) {
  __atomic_store_n(&marks->passing, (const relay_gate*)NULL, __ATOMIC_RELEASE);
}

/* As a Pass in detail/thread_guard.hpp. Returns what to give to relay_leave_gate(), or null if the
 * gate is closed to this thread. */
RELAY_INLINE relay_thread_marks* relay_pass_gate(const convey_t* conveyor) {
  relay_thread_marks* const marks = relay_known_marks;
  const relay_windows* const windows = relay_windows_of(conveyor);
  const relay_gate* gate;
  if (__builtin_expect(conveyor == NULL, 0)) return NULL;
  if (__builtin_expect(marks == NULL, 0)) {
    if (windows->find_marks != NULL) relay_known_marks = windows->find_marks();
    return NULL;
  }
  gate = windows->gate;
  __atomic_store_n(&marks->passing, gate, __ATOMIC_RELEASE);
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  if (__builtin_expect(__atomic_load_n(&gate->key, __ATOMIC_RELAXED) == (uintptr_t)marks, 1)) {
    return marks;
  }
  relay_leave_gate(marks);
  return NULL;
}

RELAY_INLINE bool relay_try_write(const relay_windows* windows, const void* item, int64_t pe) {
  const relay_push_state* const push = windows->push;
  if (__builtin_expect((uint64_t)pe < push->targets, 1)) {
    const relay_turn turn = push->turns[pe];
    relay_write_window* const window = &push->windows[turn.link];
    if (__builtin_expect(window->next < window->end, 1)) {
      relay_write_record(window, item, windows->item_bytes, turn.tag, push->record_bytes);
      return true;
    }
    if (window->next < window->narrow_end && relay_suits(window, item)) {
      relay_write_record(window, item, 8, turn.tag, push->record_bytes - 8);
      return true;
    }
  }
  return false;
}

RELAY_INLINE int relay_convey_push(convey_t* conveyor, const void* item, int64_t pe) {
  relay_thread_marks* const marks = item != NULL ? relay_pass_gate(conveyor) : NULL;
  if (__builtin_expect(marks != NULL, 1)) {
    const bool is_written = relay_try_write(relay_windows_of(conveyor), item, pe);
    relay_leave_gate(marks);
    if (__builtin_expect(is_written, 1)) return convey_OK;
  }
  return convey_push(conveyor, item, pe);
}

RELAY_INLINE void relay_take_arrival(const relay_windows* windows, void* item, int64_t* from) {
  relay_pull_state* const pull = windows->pull;
  const char* const record = pull->next;
  const size_t bytes = windows->item_bytes;
  pull->next = record + pull->record_bytes;
  __builtin_prefetch(record + relay_read_ahead_bytes);
  relay_copy_words(item, record, bytes);
  if (from != NULL) {
    uint16_t tag;
    __builtin_memcpy(&tag, record + bytes, sizeof tag);
    *from = pull->senders[tag & pull->tag_mask];
  }
}

RELAY_INLINE bool relay_try_pull(convey_t* conveyor, void* item, int64_t* from) {
  const relay_windows* const windows = relay_windows_of(conveyor);
  relay_thread_marks* const marks = item != NULL ? relay_pass_gate(conveyor) : NULL;
  bool has_arrival;
  if (__builtin_expect(marks == NULL, 0)) return false;
  has_arrival = windows->pull->next != windows->pull->end;
  if (__builtin_expect(has_arrival, 1)) relay_take_arrival(windows, item, from);
  relay_leave_gate(marks);
  return has_arrival;
}

RELAY_INLINE int relay_convey_pull(convey_t* conveyor, void* item, int64_t* from) {
  return relay_try_pull(conveyor, item, from) ? convey_OK : convey_pull(conveyor, item, from);
}

RELAY_INLINE void* relay_convey_apull(convey_t* conveyor, int64_t* from) {
  void* const item = conveyor != NULL ? relay_windows_of(conveyor)->aligned_item : NULL;
  return relay_try_pull(conveyor, item, from) ? item : convey_apull(conveyor, from);
}

#undef RELAY_INLINE

/* Variadic, since an argument may be a compound literal with commas in it. */
#define convey_push(...) relay_convey_push(__VA_ARGS__)
#define convey_pull(...) relay_convey_pull(__VA_ARGS__)
#define convey_apull(...) relay_convey_apull(__VA_ARGS__)

#endif
