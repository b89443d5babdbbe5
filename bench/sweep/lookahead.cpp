// Throwaway: ways to prefetch and to probe. All copies of this run the same way at the same time.
#include <cstdio>
#include <ctime>
#include <cstdint>
#include <vector>
#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/key.hpp"
using u64=std::uint64_t;
constexpr u64 mix(u64 x){x=(x^x>>30)*0xbf58476d1ce4e5b9;return (x^x>>27)*0x94d049bb133111eb;}
double now(){timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
struct S{u64 k,v;};
struct Seg{relay::detail::LargeVector<S> s; u64 used,limit,x;};
struct T{std::vector<Seg> segs; std::vector<unsigned> dir; u64 mask=127,n=131072,mul=0x9e3779b97f4a7c15;
 T(){for(unsigned i=0;i<128;i++){segs.push_back({relay::detail::LargeVector<S>(n),0,n,0});dir.push_back(i);}}} t[2];
constexpr int N=1920; u64 keys[N],ctr=1; const u64 D=10000000;
// B: 0 plain probing, 1 searches start on a line, 2 that and no branches, 3 no branches but unaligned.
template<int B> inline T& tab(){return t[B==1||B==2];}
template<int B> inline u64 hs(u64 k){return relay::detail::hash_key(k,tab<B>().mul);}
template<int B> inline S* at(u64 h){T&x=tab<B>();u64 i=(h&0xffffffff)*(x.n-4)>>32;if(B==1||B==2)i&=~3ul;return x.segs[x.dir[h>>32&x.mask]].s.data()+i;}
template<int B> inline void ap(u64 k,u64 h,S*s){
 if(B>=2){unsigned m=(s[0].k==k)|(s[1].k==k)<<1|(s[2].k==k)<<2|(s[3].k==k)<<3; if(__builtin_expect(m,1)){s[__builtin_ctz(m)].v++;return;}}
 else if(s->k==k){s->v++;return;}
 T&x=tab<B>();Seg&g=x.segs[x.dir[h>>32&x.mask]];
 while(s->k!=k&&s->k)if(++s==g.s.data()+x.n)s=g.s.data();
 if(!s->k){g.used++;s->k=k;} s->v++;}
template<int W,int Two> inline void pf(S*p){__builtin_prefetch(p,W==1,W==2?2:3);if(Two)__builtin_prefetch((char*)p+Two,W==1,W==2?2:3);}
template<int B,int W,int Two,int L> void inter(){u64 h[L];for(int i=0;i<L;i++)pf<W,Two>(at<B>(h[i]=hs<B>(keys[i])));
 for(unsigned i=0;i<N;i++){u64 x=h[i%L];if(i+L<N)pf<W,Two>(at<B>(h[i%L]=hs<B>(keys[i+L])));ap<B>(keys[i],x,at<B>(x));}}
// Addresses for 384 first. Then G prefetches at a time, L ahead of those applied.
template<int B,int W,int Two,int G,int L> void pre(){constexpr int C=384;u64 h[C];S*p[C];
 for(int b=0;b<N;b+=C){for(int i=0;i<C;i++)p[i]=at<B>(h[i]=hs<B>(keys[b+i]));
  for(int i=0;i<L;i++)pf<W,Two>(p[i]);
  for(int g=0;g<C;g+=G){if(g+L<C)for(int i=g+L;i<g+L+G;i++)pf<W,Two>(p[i]);
   for(int i=g;i<g+G;i++)ap<B>(keys[b+i],h[i],p[i]);}}}
void fill(){for(auto&k:keys)k=mix(1+(__uint128_t(mix(ctr++))*D>>64));}
int main(){for(int i=0;i<12000;i++){fill();pre<0,1,48,16,16>();pre<2,1,0,16,16>();}
 struct V{const char*n;void(*f)();double s=0,c=0;};
#define X(...) {#__VA_ARGS__,__VA_ARGS__}
 V v[]={X(inter<0,1,0,32>),X(inter<2,1,0,32>),X(inter<2,0,0,16>),X(pre<0,1,48,64,0>),X(pre<0,1,0,64,0>),X(pre<0,1,0,1,32>),X(pre<0,1,48,1,16>),X(pre<0,1,0,8,16>),X(pre<0,1,48,8,16>),X(pre<0,1,0,16,16>),X(pre<0,1,48,16,16>),X(pre<0,1,48,32,32>),X(pre<0,0,48,16,16>),X(pre<3,1,48,1,16>),X(pre<3,1,48,16,16>),X(pre<1,1,0,16,16>),X(pre<2,1,0,1,16>),X(pre<2,1,0,1,32>),X(pre<2,1,0,4,16>),X(pre<2,1,0,8,16>),X(pre<2,1,0,16,16>),X(pre<2,0,0,16,16>),X(pre<2,2,0,16,16>),X(pre<2,1,0,16,32>),X(pre<2,1,0,32,32>),X(pre<2,1,0,64,0>),X(pre<2,1,64,16,16>),X(pre<2,1,64,1,16>),X(pre<2,1,64,64,0>)};
 const int n=sizeof v/sizeof*v;
 for(double e=now()+n*20e6*8;now()<e;){fill();double a=now();V&x=v[u64(a/20e6)%n];x.f();x.s+=now()-a;x.c+=N;}
 for(auto&x:v)printf("%s %.1f\n",x.n,x.s/x.c);}
