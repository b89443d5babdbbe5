/* Asks for a job with options that the C interface refuses, and exits. */
#include <relay.h>

int main(void) {
  const relay_job_options backwards = {.first_port = 2, .last_port = 1};
  relay_job* job;
  return relay_job_join(&backwards, &job) != RELAY_OK;
}
