// Samples the allowed cores until its input ends. Writes {ip, pid, time} to its output.
#define _GNU_SOURCE
#include <linux/perf_event.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char** argv) {
  cpu_set_t set; sched_getaffinity(0, sizeof set, &set);
  char* maps[256]; int n = 0;
  for (int cpu = 0; cpu < 256; ++cpu) if (CPU_ISSET(cpu, &set)) {
    struct perf_event_attr a = {.type = PERF_TYPE_SOFTWARE, .size = sizeof a, .config = PERF_COUNT_SW_CPU_CLOCK,
      .sample_period = atol(argv[1]), .sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_TID | PERF_SAMPLE_TIME, .use_clockid = 1, .clockid = 1};
    int fd = syscall(SYS_perf_event_open, &a, -1, cpu, -1, 0);
    if (fd < 0) return perror("perf_event_open"), 1;
    maps[n++] = mmap(0, 4096 + (8 << 20), 3, MAP_SHARED, fd, 0);
  }
  getchar();
  for (int i = 0; i < n; ++i) {
    size_t head = ((struct perf_event_mmap_page*)maps[i])->data_head;
    for (size_t at = 0; at < head;) {
      struct perf_event_header* h = (void*)(maps[i] + 4096 + at);
      if (h->type == PERF_RECORD_SAMPLE) fwrite(h + 1, 24, 1, stdout);
      at += h->size;
    }
  }
}
