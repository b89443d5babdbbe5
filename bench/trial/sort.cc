// Times ways of sorting 16-byte items into windows, in the cache. Prints ns an item.
#include <immintrin.h>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <algorithm>
using u64=uint64_t; using u16=uint16_t; using u8=unsigned char;
struct Turn{u16 link,tag;}; struct W{u8*next,*end,*ne;u64 c;};
struct S{Turn*turns;W*w;u8**p;size_t rb;unsigned targets;u64 mask;} s;
u8*stage,*in,*sink; size_t stride=1280,wb=1020; int L; constexpr int N=960, B=16;
#define NI __attribute__((noipa))
NI void renew(unsigned l){u8*b=stage+l*stride; s.w[l].next=b; s.w[l].end=b+wb;}
NI void renew1(unsigned l){s.p[l]=stage+l*1024+32;}
inline u64 mix(u64 x){__uint128_t m=(__uint128_t)(x^0xe7037ed1a0b428db)*x;return u64(m>>64)^u64(m);}
template<int One,int Pf,int Tag,int Vec> NI void push(S&s,u64 x,u64 n,u64 R){
 for(u64 e=x+n*0x9e3779b97f4a7c15;x!=e;x+=0x9e3779b97f4a7c15){u64 k=mix(x),v=k*0xd1342543de82ef95;unsigned t=(k>>32)*R>>32;
  if(t>=s.targets)abort(); Turn u=Tag==2?Turn{u16(t),0}:s.turns[t]; size_t rb=s.rb; u8**pp=One?&s.p[u.link]:&s.w[u.link].next; u8*r=*pp;
  if(__builtin_expect(One?!(size_t(r)&s.mask):r>=pp[1],0)){One?renew1(u.link):renew(u.link);r=*pp;}
  if(Vec==2){*pp=r+rb;asm volatile("":::"memory");}
  if(Pf)__builtin_prefetch(r+320,1);
  if(Vec==1)_mm_storeu_si128((__m128i*)r,_mm_set_epi64x(v,k));else{memcpy(r,&k,8);asm volatile("":::"memory");memcpy(r+8,&v,8);}
  if(Tag==1)memcpy(r+16,&u.tag,2); if(Vec!=2)*pp=r+rb;}}
template<int One,int Pf,int First> NI void sort1(const u8*r,size_t ib,size_t ob,u16 mask){Turn*turns=s.turns;W*w=s.w;u8**p=s.p;
 for(const u8*e=r+N*ib;r!=e;r+=ib){ if(Pf)__builtin_prefetch(r+3072);u16 t;memcpy(&t,r+16,2);Turn u=turns[t&mask];u8**pp=One?&p[u.link]:&w[u.link].next;u8*o=*pp;
  if(__builtin_expect(One?!(size_t(o)&992):o>=pp[1],0)){One?renew1(u.link):renew(u.link);o=*pp;}
  if(First){*pp=o+ob;asm volatile("":::"memory");}
  if(Pf)__builtin_prefetch(o+320,1);memcpy(o,r,16);memcpy(o+16,&u.tag,2);if(!First)*pp=o+ob;}}
// Places for K records first, and then the copies.
template<int K> NI void sortk(const u8*r,size_t ib,size_t ob,u16 mask){Turn*turns=s.turns;W*w=s.w;
 for(const u8*e=r+N*ib;r!=e;r+=K*17){u8*o[K];Turn u[K];__builtin_prefetch(r+3072);
#pragma GCC unroll 16
  for(int i=0;i<K;++i){u16 t;memcpy(&t,r+i*17+16,2);u[i]=turns[t&mask];}
#pragma GCC unroll 16
  for(int i=0;i<K;++i){W&x=w[u[i].link];if(__builtin_expect(x.next>=x.end,0))renew(u[i].link);o[i]=x.next;x.next+=ob;}
#pragma GCC unroll 16
  for(int i=0;i<K;++i){memcpy(o[i],r+i*17,16);memcpy(o[i]+16,&u[i].tag,2);}}}
template<class F> void T(const char*n,F f){double best=1e9;for(int l=0;l<L;++l)renew(l),renew1(l);
 for(int k=0;k<9;++k){auto a=std::chrono::steady_clock::now();for(int i=0;i<2000;++i)f(i+k*2000);best=std::min(best,std::chrono::duration<double>(std::chrono::steady_clock::now()-a).count());}
 printf("%s %.2f ",n,best*1e9/2000/N);}
int main(){stage=(u8*)aligned_alloc(4096,4<<20);in=(u8*)malloc(N*17*B+4096);for(int i=0;i<N*17*B;++i)in[i]=rand();
 s={new Turn[4096],(W*)aligned_alloc(64,32*256),new u8*[256],17,4096,992};
 for(int l:{4,16,32,256}){L=l;for(int i=0;i<4096;++i)s.turns[i]={u16(i%L),u16(i/L)};printf("L%d: ",L);u64 R=L==256?4096:256;
#define P(n,...) T(n,[&](u64 i){push<__VA_ARGS__>(s,i*77777777777,N,R);})
#define Q(n,...) T(n,[&](int i){__VA_ARGS__(in+i%B*N*17,17,17,255);})
  s.rb=17;wb=1020;stride=1280;P("push",0,1,1,0);P("nopf",0,0,1,0);P("vec",0,1,1,1);P("first",0,1,1,2);P("one",1,0,1,0);
  Q("| sort",sort1<0,1,0>);Q("nopf",sort1<0,0,0>);Q("first",sort1<0,1,1>);Q("one",sort1<1,0,0>);Q("k2",sortk<2>);Q("k4",sortk<4>);Q("k8",sortk<8>);
  s.rb=16;wb=1024;R=L;P("| 16B",0,1,1,0);P("notag",0,1,0,0);P("noturn",0,1,2,0);P("one",1,0,2,0);puts("");}}
