// Logs file system calls that take longer than 8 ms to /tmp/slow-calls.log.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
static double now(void){struct timespec t;clock_gettime(CLOCK_REALTIME,&t);return t.tv_sec+t.tv_nsec/1e9;}
static void report(const char*call,double start,int fd,const char*path){
 double ms=(now()-start)*1e3;if(ms<8)return;char link[64],name[17]={0},target[512]={0};
 if(!path){sprintf(link,"/proc/self/fd/%d",fd);readlink(link,target,511);path=target;}
 if(path[0]!='/')return;prctl(PR_GET_NAME,name);for(char*c=name;*c;c++)if(*c==' ')*c='_';
 int out=open(getenv("SLOW_LOG"),O_WRONLY|O_APPEND|O_CREAT,0600);
 dprintf(out,"%.3f %.0f %d %s %s %s\n",start,ms,getpid(),name,call,path);close(out);}
#define WRAP(type,call,params,args,fd,path) type call params{static type(*f)params;if(!f)f=dlsym(RTLD_NEXT,#call);double s=now();type r=f args;report(#call,s,fd,path);return r;}
WRAP(int,fsync,(int fd),(fd),fd,0)
WRAP(int,fdatasync,(int fd),(fd),fd,0)
WRAP(int,unlink,(const char*p),(p),0,p)
WRAP(int,ftruncate,(int fd,off_t n),(fd,n),fd,0)
WRAP(int,sync_file_range,(int fd,off64_t o,off64_t n,unsigned g),(fd,o,n,g),fd,0)
WRAP(ssize_t,write,(int fd,const void*b,size_t n),(fd,b,n),fd,0)
WRAP(ssize_t,pwrite64,(int fd,const void*b,size_t n,off64_t o),(fd,b,n,o),fd,0)
