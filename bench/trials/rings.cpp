// A trial of ways to fill rings in shared memory. Each argument is one way: mode (0 direct, 1
// staged past the cache, 2 staged by rep movsb, 3 staged by plain stores), ring KiB, block KiB,
// stage bytes, write prefetch, read prefetch, huge pages, threads, burst.
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <x86intrin.h>
#include <algorithm>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <thread>
#include <vector>
using u64 = unsigned long;
struct Cfg {
  int mode, ring, block, stage, pf, rpf, huge, n, burst;
};
struct alignas(128) C {
  std::atomic<u64> v;
};
struct W {
  char *next, *end;
};
struct T {
  Cfg c;
  int me;
  char* mem;
  C* wr;
  C* rel;
  W w[64];
  char* start[64];
  u64 own[64], pub[64], peer[64], rd[64];
  char* stage;
  int budget;
  char* ring(int f, int t) {
    return mem + (size_t)(f * c.n + t) * (c.ring + 4096) + ((t * 5 + f) % 32) * 128;
  }
  void publish(int t) {
    if (pub[t] != own[t]) {
      if (c.mode == 1) _mm_sfence();
      pub[t] = own[t];
      wr[me * c.n + t].v.store(own[t], std::memory_order_release);
    }
  }
  void close(int t) {
    if (!start[t]) return;
    size_t b = w[t].next - start[t];
    if (c.mode) {
      char *d = ring(me, t) + (own[t] & (c.ring - 1)), *s = start[t];
      if (c.mode == 1 && t != me)
        for (size_t i = 0; i < b; i += 64) {
          _mm256_stream_si256((__m256i*)(d + i), _mm256_load_si256((__m256i*)(s + i)));
          _mm256_stream_si256((__m256i*)(d + i + 32), _mm256_load_si256((__m256i*)(s + i + 32)));
        }
      else if (c.mode == 2) {
        size_t k = b;
        asm volatile("rep movsb" : "+D"(d), "+S"(s), "+c"(k)::"memory");
      } else
        for (size_t i = 0; i < b; i += 64) {
          if (c.pf) __builtin_prefetch(d + i + b, 1);
          _mm256_store_si256((__m256i*)(d + i), _mm256_load_si256((__m256i*)(s + i)));
          _mm256_store_si256((__m256i*)(d + i + 32), _mm256_load_si256((__m256i*)(s + i + 32)));
        }
    }
    own[t] += b;
    start[t] = 0;
    w[t] = {0, 0};
    if (own[t] - pub[t] >= (u64)c.block) {
      publish(t);
      budget--;
    }
  }
  __attribute__((noinline)) bool renew(int t) {
    close(t);
    if (budget <= 0) return false;
    size_t want = c.mode ? c.stage : c.block;
    if (own[t] + want - peer[t] > (u64)c.ring) {
      peer[t] = rel[me * c.n + t].v.load(std::memory_order_acquire);
      if (own[t] + want - peer[t] > (u64)c.ring) {
        publish(t);
        return false;
      }
    }
    start[t] = c.mode ? stage + t * (c.stage + 64) : ring(me, t) + (own[t] & (c.ring - 1));
    w[t] = {start[t], start[t] + want};
    return true;
  }
  template <bool PF>
  __attribute__((noinline)) u64 push(u64 s, u64 e) {
    u64 n = c.n;
    size_t pf = c.pf;
    W* ww = w;
    for (; s != e; s += 0x9e3779b97f4a7c15) {
      __uint128_t p = (__uint128_t)s * (s ^ 0xe7037ed1a0b428db);
      u64 k = (u64)(p >> 64) ^ (u64)p;
      int t = ((k >> 32) * n) >> 32;
      W& x = ww[t];
      if (__builtin_expect(x.next == x.end, 0) && !renew(t)) break;
      u64* q = (u64*)x.next;
      if (PF) __builtin_prefetch((char*)q + pf, 1);
      q[0] = k;
      q[1] = k * 0xd1342543de82ef95;
      x.next = (char*)(q + 2);
    }
    return s;
  }
  __attribute__((noinline)) u64 pull(u64* tab, u64& sum) {
    u64 got = 0;
    for (int i = 0; i < c.n; i++) {
      int f = (me + i) % c.n;
      u64 a = wr[f * c.n + me].v.load(std::memory_order_acquire);
      while (rd[f] < a) {
        size_t b = std::min<u64>({a - rd[f], (u64)c.block, c.ring - (rd[f] & (c.ring - 1))});
        u64 *q = (u64*)(ring(f, me) + (rd[f] & (c.ring - 1))), *e = q + b / 8;
        u64 s = 0;
        size_t r = c.rpf;
        if (r > 1) {
          for (size_t j = 0; j < r; j += 64) __builtin_prefetch((char*)q + j);
          for (; q != e; q += 2) {
            __builtin_prefetch((char*)q + r);
            s += q[0];
            tab[q[0] & 65535] += q[1];
          }
        } else
          for (; q != e; q += 2) {
            s += q[0];
            tab[q[0] & 65535] += q[1];
          }
        sum += s;
        rd[f] += b;
        got += b / 16;
        rel[f * c.n + me].v.store(rd[f], std::memory_order_release);
      }
    }
    return got;
  }
};
struct R {
  double rate, pa, pm, la, lm;
};
R run(Cfg c, u64 N) {
  size_t sz = (size_t)c.n * c.n * (c.ring + 4096) + (4 << 20);
  char* m0 = (char*)mmap(0, sz, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(m0, sz, c.huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  std::vector<C> wr(c.n * c.n), rel(c.n * c.n);
  std::atomic<u64> tot{0}, fin{0};
  std::barrier b(c.n);
  std::vector<std::thread> th;
  double secs;
  std::vector<double> P(c.n), L(c.n);
  u64 seed = __rdtsc();
  for (int i = 0; i < c.n; i++)
    th.emplace_back([&, i] {
      cpu_set_t cs;
      CPU_ZERO(&cs);
      CPU_SET(i, &cs);
      sched_setaffinity(0, sizeof cs, &cs);
      T* t = new T{c, i, m0, wr.data(), rel.data()};
      t->stage = (char*)aligned_alloc(4096, 64 * (c.stage + 64));
      memset(m0 + (size_t)i * c.n * (c.ring + 4096), 0, (size_t)c.n * (c.ring + 4096));
      std::vector<u64> tab(65536);
      u64 s = seed * (2 * i + 77777) * 0xbf58476d1ce4e5b9, e = s + N * 0x9e3779b97f4a7c15, sum = 0,
          got = 0, tp = 0, tl = 0;
      bool closed = 0;
      b.arrive_and_wait();
      auto t0 = std::chrono::steady_clock::now();
      u64 c0 = __rdtsc();
      while (1) {
        u64 a = __rdtsc(), s0 = s;
        t->budget = c.burst ? c.burst : 1 << 30;
        if (s != e) s = (c.mode == 0 && c.pf) ? t->push<true>(s, e) : t->push<false>(s, e);
        u64 a2 = __rdtsc();
        if (s != s0) tp += a2 - a;
        if (s == e && !closed) {
          for (int j = 0; j < c.n; j++) {
            t->close(j);
            t->publish(j);
          }
          closed = 1;
          fin++;
        }
        bool all = fin == (u64)c.n;
        u64 g = t->pull(tab.data(), sum);
        got += g;
        if (g) tl += __rdtsc() - a2;
        if (all && !g) break;
        if (!g && s == s0)
          for (int k = 0; k < 50; k++) _mm_pause();
      }
      tot += got;
      b.arrive_and_wait();
      double d = std::chrono::duration<double>(std::chrono::steady_clock::now() - t0).count();
      double k = d * 1e9 / (__rdtsc() - c0) / N;
      P[i] = tp * k;
      L[i] = tl * k;
      if (!i) secs = d;
      if (sum == 1) puts("");
    });
  for (auto& t : th) t.join();
  munmap(m0, sz);
  if (tot != N * c.n) puts("BAD");
  R r{N * c.n / secs / 1e6};
  for (int i = 0; i < c.n; i++) {
    r.pa += P[i] / c.n;
    r.la += L[i] / c.n;
    r.pm = std::max(r.pm, P[i]);
    r.lm = std::max(r.lm, L[i]);
  }
  return r;
}
int main(int c, char** v) {
  std::vector<Cfg> cs;
  for (int i = 1; i < c; i++) {
    Cfg x{0, 128, 32, 0, 0, 0, 0, 32, 0};
    sscanf(v[i], "%d,%d,%d,%d,%d,%d,%d,%d,%d", &x.mode, &x.ring, &x.block, &x.stage, &x.pf, &x.rpf,
           &x.huge, &x.n, &x.burst);
    x.ring <<= 10;
    x.block <<= 10;
    cs.push_back(x);
  }
  std::vector<std::vector<R>> rs(cs.size());
  for (int k = 0; k < 3; k++)
    for (size_t i = 0; i < cs.size(); i++) rs[i].push_back(run(cs[i], 20000000));
  for (size_t i = 0; i < cs.size(); i++) {
    auto& r = rs[i];
    std::sort(r.begin(), r.end(), [](R a, R b) { return a.rate < b.rate; });
    printf("%s %.0f(%.0f-%.0f) p%.1f/%.1f l%.1f/%.1f\n", v[i + 1], r[1].rate, r[0].rate, r[2].rate,
           r[1].pa, r[1].pm, r[1].la, r[1].lm);
  }
}
