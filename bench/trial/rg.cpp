#include <signal.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <relay/relay.hpp>
double clk(clockid_t c=CLOCK_MONOTONIC){timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec/1e9;}
double agent(){double n;std::ifstream{"/proc/"+std::to_string(getppid())+"/schedstat"}>>n;return n/1e9;}
long opens(){std::ifstream f{"/proc/net/snmp"};std::string l;while(getline(f,l))if(l.rfind("Tcp: 1",0)==0){std::istringstream s{l};std::string w;for(int i=0;i<6;++i)s>>w;return stol(w);}return 0;}
bool epoch(relay::Conveyor<long>&c){c.begin();relay::Status s;while((s=c.advance(true))==relay::Status::working)while(c.pull());return s==relay::Status::done;}
int main(int,char**v){ bool with=atoi(v[1]);
 auto job=relay::Job::join(); std::optional<relay::Conveyor<long>> c;
 if(with){c.emplace(job);epoch(*c);}
 if(job.rank()==0)printf("joined %d\n",getppid()),fflush(stdout);
 while(access("go",F_OK))sleep(1);
 double a0=agent();
 if(job.rank()==job.size()/2+1){sleep(2);printf("K %.3f\n",clk());fflush(stdout);raise(SIGKILL);}
 if(with)epoch(*c);else{sleep(1); while(!job.failure())usleep(200000);}
 long o=job.rank()?0:opens();
 double t0=clk(),p0=clk(CLOCK_PROCESS_CPUTIME_ID); c.reset(); double t1=clk(),p1=clk(CLOCK_PROCESS_CPUTIME_ID);
 job=job.regroup(); double t2=clk(),p2=clk(CLOCK_PROCESS_CPUTIME_ID);
 if(with)c.emplace(job); double t3=clk(),p3=clk(CLOCK_PROCESS_CPUTIME_ID);
 if(with&&!epoch(*c))return 1; double t4=clk();
 printf("R %d %.3f %.3f %.3f %.3f %.3f %.5f %.5f %.5f %.4f %ld\n",job.rank(),t0,t1,t2,t3,t4,p1-p0,p2-p1,p3-p2,agent()-a0,job.rank()?0:opens()-o);fflush(stdout);
 pause();
}
