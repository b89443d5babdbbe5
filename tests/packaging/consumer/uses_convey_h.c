// Every process sends an item to rank 0, which prints how many did. It calls nothing of relay.h, so
// the loader has to find librelay by way of librelay-convey.
#include <convey.h>
#include <stdio.h>

int main(void) {
  convey_t* const conveyor = convey_new(SIZE_MAX, 0, NULL, 0);
  if (conveyor == NULL) return 1;

  int item = 1;
  bool has_pushed = false;
  int present = 0;
  convey_begin(conveyor, sizeof item, 0);
  while (convey_advance(conveyor, has_pushed)) {
    if (!has_pushed) has_pushed = convey_push(conveyor, &item, 0) == convey_OK;
    while (convey_pull(conveyor, &item, NULL) == convey_OK) present += item;
  }
  if (present > 0) printf("%d present\n", present);
  convey_free(conveyor);
  return 0;
}
