// Extends memory_snapshot.c to a machine that is restored with its kernel: the copy keeps its original's
// process ID, CPU time and TCP connections, and its clocks omit the period for which it was suspended.
#define _GNU_SOURCE
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t suspended_duration_s, last_cpu_time_s, inherited_cpu_time_s;

pid_t getpid(void) {
    static pid_t original_id;
    return original_id ? original_id : (original_id = syscall(SYS_getpid));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec -= suspended_duration_s;
    if (clock == CLOCK_PROCESS_CPUTIME_ID) last_cpu_time_s = time->tv_sec += inherited_cpu_time_s;
    return status;
}

static int wait_with_stopped_clock(const sigset_t *signals, int *signal_number) {
    time_t start_time = time(NULL);
    int status = sigwait(signals, signal_number);
    suspended_duration_s += time(NULL) - start_time;
    inherited_cpu_time_s = last_cpu_time_s + 1;
    return status;
}

// Fails for a connected socket, which the snapshot therefore does not replace.
static int get_listener_address(int descriptor, void *address, socklen_t *length) {
    int is_listener = 0;
    getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &(socklen_t){sizeof is_listener});
    return is_listener ? getsockname(descriptor, (struct sockaddr *)address, length) : -1;
}

#define getpid() ((pid_t)syscall(SYS_getpid))
#ifndef CLOSES_CONNECTIONS
#define getsockname get_listener_address
#endif
#define sigwait wait_with_stopped_clock
#include "memory_snapshot.c"
