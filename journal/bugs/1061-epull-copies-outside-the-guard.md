# Bug 1061: `convey_epull` copied its item outside the guard against two threads

Found by an independent reading of `convey.h`. Another thread's call could free the buffer during the copy, and nobody noticed the overlap. The copy is now made inside the guard, at no cost.

The test is `a_push_beside_the_copy_of_an_epull_is_misuse`, which holds one thread in the copy with a page that it may not touch.
