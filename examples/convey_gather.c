// Looks up squares in a table that is spread over the job, with a conveyor for the questions and
// one for the answers. Only the ranks come from Relay; a program with MPI or OpenSHMEM has its own.
//
//   relay run -n 8 --emulate-nodes 2 convey-gather
#include <convey.h>
#include <stdio.h>
#include <stdlib.h>

enum { rows_a_process = 1000, lookups = 100000 };

typedef struct {
  int64_t slot;
  int64_t value;  // A row in a question, and what it holds in an answer.
} message;

static int64_t table[rows_a_process];
static int64_t results[lookups];

static int64_t wanted(int64_t slot, int64_t size) {
  return slot * 7919 % (size * rows_a_process);
}

static void answer_questions(convey_t* questions, convey_t* answers) {
  const message* question;
  int64_t asker;
  while ((question = convey_apull(questions, &asker)) != NULL) {
    const message answer = {question->slot, table[question->value]};
    if (convey_push(answers, &answer, asker) != convey_OK) {
      convey_unpull(questions);
      return;
    }
  }
}

static void gather(convey_t* questions, convey_t* answers, int64_t size) {
  convey_begin(questions, sizeof(message), 0);
  convey_begin(answers, sizeof(message), 0);
  int64_t next = 0;
  for (;;) {
    const bool has_questions = convey_advance(questions, next == lookups) != convey_DONE;
    if (convey_advance(answers, !has_questions) == convey_DONE) return;

    for (; next < lookups; ++next) {
      const message question = {next, wanted(next, size) / size};
      if (convey_push(questions, &question, wanted(next, size) % size) != convey_OK) break;
    }
    answer_questions(questions, answers);
    message answer;
    while (convey_pull(answers, &answer, NULL) == convey_OK) results[answer.slot] = answer.value;
  }
}

int main(void) {
  convey_t* const questions = convey_new(SIZE_MAX, 0, NULL, 0);
  convey_t* const answers = convey_new(SIZE_MAX, 0, NULL, 0);
  if (questions == NULL || answers == NULL) return EXIT_FAILURE;
  const int rank = relay_job_rank(convey_job());
  const int64_t size = relay_job_size(convey_job());

  for (int64_t row = 0; row < rows_a_process; ++row) {
    table[row] = (row * size + rank) * (row * size + rank);
  }
  gather(questions, answers, size);
  convey_free(answers);
  convey_free(questions);

  int right = 0;
  for (int slot = 0; slot < lookups; ++slot) {
    right += results[slot] == wanted(slot, size) * wanted(slot, size);
  }
  printf("rank %d: %d of %d answers are right\n", rank, right, lookups);
  return right == lookups ? EXIT_SUCCESS : EXIT_FAILURE;
}
