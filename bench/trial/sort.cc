#include <immintrin.h>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <thread>
#include <vector>
#include <barrier>
#include <atomic>
using u8=uint8_t; using u16=uint16_t; using u32=uint32_t; using u64=uint64_t;
struct W{u8*next,*end,*a,*b;}; struct T{u16 link,tag;};
struct S{ alignas(64) W w[16]; T t[256]; alignas(64) u8 st[16][4416]; int L; size_t out=17, room; u16 mask=255;};
#define NI [[gnu::noipa]]
NI u8* renew(S&s,W&w){w.next=w.a;w.end=w.a+s.room;return w.next;}
inline u16 tg(const u8*r){u16 t;memcpy(&t,r+16,2);return t;}
NI void plain(S&s,const u8*r,const u8*e){auto out=s.out;auto m=s.mask;for(;r!=e;r+=17){__builtin_prefetch(r+3072);T t=s.t[tg(r)&m];W&w=s.w[t.link];u8*p=w.next;if(p>=w.end)[[unlikely]]p=renew(s,w);__builtin_prefetch(p+320,1);memcpy(p,r,16);memcpy(p+16,&t.tag,2);w.next=p+out;}}
template<int B>NI void batch(S&s,const u8*r,const u8*e){auto out=s.out;auto m=s.mask;for(;r!=e;r+=17*B){__builtin_prefetch(r+3072);u32 t[B];u8*p[B];
#pragma GCC unroll 8
for(int i=0;i<B;++i)memcpy(t+i,&s.t[r[17*i+16]&m],4);
#pragma GCC unroll 8
for(int i=0;i<B;++i){W&w=s.w[t[i]&0xffff];p[i]=w.next;if(p[i]>=w.end)[[unlikely]]p[i]=renew(s,w);w.next=p[i]+out;}
#pragma GCC unroll 8
for(int i=0;i<B;++i){memcpy(p[i],r+17*i,16);u16 x=t[i]>>16;memcpy(p[i]+16,&x,2);}}}
NI void masks(S&s,const u8*r,const u8*e){auto out=s.out;auto m=s.mask;int L=s.L;alignas(64) T t[64];
for(;r!=e;r+=17*64){
#pragma GCC unroll 64
for(int i=0;i<64;++i){t[i]=s.t[r[17*i+16]&m];asm(""::"r"(t):"memory");}
__m128i l[4];for(int i=0;i<4;++i){auto k=_mm_set1_epi32(255);auto*q=(__m128i*)t+4*i;l[i]=_mm_packus_epi16(_mm_packs_epi32(q[0]&k,q[1]&k),_mm_packs_epi32(q[2]&k,q[3]&k));}
for(int k=0;k<L;++k){auto c=_mm_set1_epi8(k);u64 b=0;
#pragma GCC unroll 4
for(int i=0;i<4;++i)b|=u64(_mm_movemask_epi8(_mm_cmpeq_epi8(l[i],c)))<<16*i;
W&w=s.w[k];u8*p=w.next,*end=w.end;for(;b;b&=b-1){size_t i=__builtin_ctzll(b);if(p>=end)[[unlikely]]p=renew(s,w);memcpy(p,r+17*i,16);memcpy(p+16,&t[i].tag,2);p+=out;}w.next=p;}}}
// No test of room for each record: windows are renewed between chunks.
template<int B>NI void slack(S&s,const u8*r,const u8*e){auto out=s.out;int L=s.L;while(r!=e){for(auto c=r+17*128;r!=c;r+=17*B){u32 t[B];u8*p[B];
#pragma GCC unroll 8
for(int i=0;i<B;++i)memcpy(t+i,&s.t[r[17*i+16]],4);
#pragma GCC unroll 8
for(int i=0;i<B;++i){W&w=s.w[t[i]&0xffff];p[i]=w.next;w.next=p[i]+out;}
#pragma GCC unroll 8
for(int i=0;i<B;++i){memcpy(p[i],r+17*i,16);u16 x=t[i]>>16;memcpy(p[i]+16,&x,2);}}
u32 f=0;for(int k=0;k<L;++k)f|=u32(s.w[k].next>=s.w[k].end)<<k;for(;f;f&=f-1)renew(s,s.w[__builtin_ctz(f)]);}}
// Lists of indices for a whole block, and then one run for each link.
NI void lists(S&s,const u8*r,const u8*e){auto out=s.out;int L=s.L;u16 idx[16][1024+32];for(;r!=e;r+=17*1024){u16*n[16];for(int k=0;k<16;++k)n[k]=idx[k];
for(unsigned o=0;o<17*1024;o+=17*4){u32 t[4];u16*p[4];
#pragma GCC unroll 8
for(int i=0;i<4;++i)t[i]=s.t[r[o+17*i+16]].link;
#pragma GCC unroll 8
for(int i=0;i<4;++i)p[i]=n[t[i]]++;
asm("":::"memory");
#pragma GCC unroll 8
for(int i=0;i<4;++i)*p[i]=o+17*i;}
for(int k=0;k<L;++k){W&w=s.w[k];u8*p=w.next,*end=w.end;for(u16*i=idx[k],*z=n[k];i!=z;++i){if(p>=end)[[unlikely]]p=renew(s,w);auto*q=r+*i;u16 x=s.t[q[16]].tag;memcpy(p,q,16);memcpy(p+16,&x,2);p+=out;}w.next=p;}}}
NI void copy(S&s,const u8*r,const u8*e){W&w=s.w[0];u8*p=w.next,*end=w.end;for(;r!=e;r+=17){if(p>=end)p=renew(s,w);u16 x=s.t[r[16]].tag;memcpy(p,r,16);memcpy(p+16,&x,2);p+=17;}}
int main(int,char**v){int n=atoi(v[1]);std::pair<const char*,void(*)(S&,const u8*,const u8*)> f[]={{"plain",plain},{"b4",batch<4>},{"b8",batch<8>},{"masks",masks},{"slack4",slack<4>},{"lists",lists},{"copy",copy}};
for(int L:{4,16})for(int room:{60,120}){printf("n%d L%d r%d:",n,L,room);for(auto[name,g]:f){std::atomic<double> sum=0;std::barrier b(n);{std::vector<std::jthread> th;for(int k=0;k<n;++k)th.emplace_back([&,g=g]{S&s=*new S;s.L=L;s.room=room*17;for(int i=0;i<256;++i)s.t[i]={u16(i%L),u16(i)};for(int i=0;i<16;++i)s.w[i].a=s.st[i],renew(s,s.w[i]);
std::vector<u8> d(17*8192);std::mt19937 r;for(auto&x:d)x=r();b.arrive_and_wait();auto t=std::chrono::steady_clock::now();for(int i=0;i<5000;++i){for(int j=0;j<256;++j)s.t[j].link=((j*(2*i+1)*0x9e3779b9u)>>20)&(L-1);g(s,d.data(),d.data()+d.size());}sum+=(std::chrono::steady_clock::now()-t).count()/5000./8192;});}printf(" %s %.2f",name,sum/n);}puts("");}}
