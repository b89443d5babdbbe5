#include <relay/relay.hpp>
#include <chrono>
#include <cstdio>
#include "knob.hpp"
#include "workload/patterns.hpp"
#include "workload/works.hpp"
using namespace bench; using I=Update<16>; using u64=std::uint64_t;
static double now(){return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();}
struct C: relay::Conveyor<I>{ using Conveyor::Conveyor;
 template<int L> [[gnu::noinline]] u64 pulls(TableWork& w,long ahead){u64 s=0; auto&p=pull_state();
  for(;;){ if(p.next==p.end && peek_records(16).count==0) break; auto r=p.next; __builtin_prefetch(r+ahead,0,L); p.next=r+p.record_bytes; I i; memcpy(&i,r,16); s+=i.key(); w.apply(i.key(),i.value());} return s;}
 template<int L> [[gnu::noinline]] u64 spans(TableWork& w,long ahead){u64 s=0;
  for(;;){ auto b=pull_records(16,SIZE_MAX); if(!b.count)break; auto r=b.first; for(auto e=r+b.count*b.record_bytes;r!=e;r+=b.record_bytes){ __builtin_prefetch(r+ahead,0,L); I i; memcpy(&i,r,16); s+=i.key(); w.apply(i.key(),i.value());}} return s;}
 template<class P> [[gnu::noinline]] KeyStream pushes(KeyStream k,const P p){for(;!k.empty();k.pop()){I i=I::from_key(k.front()); if(!push(p.owner(i.key()),i))break;} return k;}
};
int main(int,char**v){ auto job=relay::Job::join(); bool hot=v[1][0]=='h'; u64 n=atol(v[2]); C c{job}; TableWork w;
 for(c.begin();c.advance(true)==relay::Status::working;);
 u64 seed=now()*1e6; KeyStream k{seed,job.rank(),n}; u64 s=0; double t0=now(),tp=0,tq=0,closed=0; long a=KNOB("AHEAD",1024); 
 for(c.begin();c.advance(k.empty())==relay::Status::working;){ double t=now();
  k=hot?c.pushes(k,HotPattern{job.size()}):c.pushes(k,UniformPattern{job.size()}); double u=now(); tp+=u-t; if(k.empty()&&!closed)closed=u-t0;
  s+= KNOB("SPAN",0)? (KNOB("NTA",0)?c.spans<0>(w,a):c.spans<3>(w,a)) : KNOB("NTA",0)==1?c.pulls<0>(w,a):KNOB("NTA",0)==2?c.pulls<2>(w,a):c.pulls<3>(w,a); tq+=now()-u;}
 double t=now()-t0; auto st=c.statistics();
 if(KNOB("V",0)>job.rank()) fprintf(stderr,"r%d all %.1f push %.1f pull %.1f (%.2f ns) closed %.1f naps %lu\n",job.rank(),t*1e3,tp*1e3,tq*1e3,tq*1e9/st.pulled,closed*1e3,st.naps);
 for(KeyStream r{seed,job.rank(),n};!r.empty();r.pop()) s-=r.front();
 relay::Conveyor<u64> z{job}; u64 sum=0; z.begin(); while(!z.push(0,s)); while(z.advance(true)==relay::Status::working) while(auto x=z.pull()) sum+=x->item;
 if(job.rank()==0)printf("{\"verified\":%s,\"updates_per_s\":%f}\n",sum?"false":"true",n*job.size()/t);}
