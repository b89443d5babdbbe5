// As bale's programs do, this takes its PE numbers from OpenSHMEM and knows nothing of Relay's.
#include <shmem.h>

#include "convey.h"
#include "harness.h"

int main(void) {
  shmem_init();
  const int self = shmem_my_pe();
  const int pes = shmem_n_pes();
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, 0);
  CHECK(pes > 1 && convey_begin(conveyor, sizeof(int64_t), 0) == convey_OK);
  shmem_barrier_all();

  int next = 0;
  int pulled = 0;
  while (convey_advance(conveyor, next == pes)) {
    int64_t item;
    for (; next < pes; ++next) {
      write_item(&item, sizeof item, self, next, 0);
      if (!convey_push(conveyor, &item, next)) break;
    }
    for (int64_t from; convey_pull(conveyor, &item, &from); ++pulled) {
      CHECK(is_item(&item, sizeof item, (int)from, self, 0));
    }
  }
  CHECK(pulled == pes && convey_free(conveyor) == convey_OK);
  shmem_finalize();
  return 0;
}
