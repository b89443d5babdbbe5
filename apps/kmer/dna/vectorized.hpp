// Marks a function whose loops should use the widest vector instructions that the host has.
#pragma once

// One version for each of these instruction sets, chosen when the program starts. That choice is
// made too early for ThreadSanitizer.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define VECTORIZED __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define VECTORIZED
#endif
