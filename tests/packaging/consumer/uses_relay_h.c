// Every process sends an item to rank 0, which prints how many did.
#include <relay.h>
#include <stdio.h>

int main(void) {
  relay_job* job = NULL;
  relay_conveyor* conveyor = NULL;
  int item = 1;
  if (relay_job_join(NULL, &job) != RELAY_OK) return 1;
  if (relay_conveyor_new(job, sizeof item, NULL, &conveyor) != RELAY_OK) return 1;

  bool has_pushed = false;
  int present = 0;
  int status;
  relay_begin(conveyor, sizeof item, RELAY_WHEN_CLOSED);
  while ((status = relay_advance(conveyor, has_pushed)) == RELAY_WORKING) {
    if (!has_pushed) has_pushed = relay_push(conveyor, 0, &item) > 0;
    while (relay_pull(conveyor, &item, NULL) > 0) present += item;
  }
  if (relay_job_rank(job) == 0) printf("%d present\n", present);
  relay_conveyor_free(conveyor);
  relay_job_free(job);
  return status != RELAY_DONE;
}
