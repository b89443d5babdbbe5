#include <relay/relay.hpp>
#include <chrono>
#include <cstdio>
#include <vector>
using u64=std::uint64_t; struct U{u64 k,v;};
inline u64 mix(u64 x){__uint128_t m=(__uint128_t)(x^0xe7037ed1a0b428db)*x;return u64(m>>64)^u64(m);}
extern "C" __attribute__((noinline)) void sendall(relay::Mailbox<U>&m,u64 R){for(u64 i=0;i<2000000;++i){u64 k=mix(i*0x9e3779b97f4a7c15);m.send((k>>32)*R>>32,{k,1});}}
int main(){auto job=relay::Job::join();relay::Updates u{job};std::vector<u64> t(4096);relay::Mailbox<U> m{u,[p=t.data()](const U&x,relay::Rank){p[x.k%4096]+=x.v;}};
double best=1e9;for(int r=0;r<40;++r){auto a=std::chrono::steady_clock::now();sendall(m,job.size());(void)u.finish();best=std::min(best,std::chrono::duration<double>(std::chrono::steady_clock::now()-a).count());}
if(!job.rank())printf("%.2f ",best*500);}
