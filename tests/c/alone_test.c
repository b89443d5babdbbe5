/* A process without a launcher gets no job, unless it asks to be a job of one. */
#include <string.h>

#include "convey.h"
#include "harness.h"
#include "relay.h"

int main(void) {
  relay_job* job = NULL;
  CHECK(relay_job_join(NULL, &job) == RELAY_ERROR_MISUSE && job == NULL);
  CHECK(strstr(relay_error_message(), "RELAY_LAUNCHER=none") != NULL);
  CHECK(convey_new(SIZE_MAX, 0, NULL, 0) == NULL);

  const relay_job_options options = {.may_run_alone = true};
  CHECK(relay_job_join(&options, &job) == RELAY_OK && relay_job_size(job) == 1);
  relay_job_free(job);
  return 0;
}
