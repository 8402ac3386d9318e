// An LD_PRELOAD library for x86-64 Linux. SNAPSHOT_SIGNAL copies the process with all its threads, as a
// virtual machine snapshot would. The copy writes its process ID to the file WORKLOAD_SNAPSHOT_PID, and
// resumes on RESUME_SIGNAL with its TCP connections closed.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <netinet/in.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <ucontext.h>
#include <unistd.h>

#define SNAPSHOT_SIGNAL (SIGRTMIN + 1)
#define RESUME_SIGNAL (SIGRTMIN + 2)
#define SUSPEND_SIGNAL (SIGRTMIN + 4)
enum { MAX_THREADS = 256, MAX_DESCRIPTORS = 256 };

static struct thread {
    ucontext_t context;
    void *thread_pointer;
    int policy;
    atomic_int thread_id;
    char start_stack[8192] __attribute__((aligned(16)));
} threads[MAX_THREADS];
static atomic_int thread_count, is_suspended;

static struct descriptor {
    char target[512], epoll_info[8192];
    int same_epoll_as;
    struct sockaddr_in listen_address;
} descriptors[MAX_DESCRIPTORS];

static void read_target(int descriptor, char target[512]) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(path, target, 511);
    target[length < 0 ? 0 : length] = 0;
}

// In the copy, `getcontext` returns a second time, and the return from this handler restores all registers.
static void suspend_thread(int signal_number) {
    volatile int saved_errno = errno, process_id = getpid();
    struct thread *volatile thread = &threads[thread_count++];
    thread->thread_pointer = __builtin_thread_pointer();
    thread->policy = sched_getscheduler(0);
    getcontext(&thread->context);
    if (getpid() == process_id)
        for (thread->thread_id = gettid(); is_suspended;) usleep(200);
    errno = saved_errno;
}

static int resume_thread(void *thread) {
    sched_setscheduler(0, ((struct thread *)thread)->policy, &(struct sched_param){0});
    return setcontext(&((struct thread *)thread)->context);
}

static void suspend_other_threads(void) {
    static char entries[16384];
    int signalled_ids[MAX_THREADS], signalled_count = 0;
    memset(threads, 0, sizeof threads);
    thread_count = 0;
    is_suspended = 1;
    for (int running_count = 1; running_count; usleep(100)) {
        int directory = open("/proc/self/task", O_RDONLY), length = getdents64(directory, entries, sizeof entries);
        close(directory);
        running_count = 0;
        for (char *entry = entries; entry < entries + length; entry += ((struct dirent64 *)entry)->d_reclen) {
            int thread_id = atoi(((struct dirent64 *)entry)->d_name), is_signalled = 0;
            if (!thread_id || thread_id == gettid()) continue;
            running_count++;
            for (int index = 0; index < thread_count; index++) running_count -= threads[index].thread_id == thread_id;
            for (int index = 0; index < signalled_count; index++) is_signalled |= signalled_ids[index] == thread_id;
            if (!is_signalled) tgkill(getpid(), signalled_ids[signalled_count++] = thread_id, SUSPEND_SIGNAL);
        }
    }
}

static void record_descriptors(void) {
    memset(descriptors, 0, sizeof descriptors);
    for (int number = 3; number < MAX_DESCRIPTORS; number++) {
        struct descriptor *descriptor = &descriptors[number];
        read_target(number, descriptor->target);
        if (!strstr(descriptor->target, "[eventpoll]")) continue;
        for (int other = number - 1; other >= 3; other--)
            if (!syscall(SYS_kcmp, getpid(), getpid(), KCMP_FILE, number, other)) descriptor->same_epoll_as = other;
        char path[64];
        snprintf(path, sizeof path, "/proc/self/fdinfo/%d", number);
        int file = open(path, O_RDONLY);
        if (read(file, descriptor->epoll_info, sizeof descriptor->epoll_info - 1) < 0) abort();
        close(file);
    }
}

static void replace_descriptor(int number, int replacement) {
    if (dup2(replacement, number) < 0) abort();
    close(replacement);
}

// Gives the copy its own instance of each kernel object. Timers and event counters start signalled.
static void replace_shared_descriptors(void) {
    for (int number = 3; number < MAX_DESCRIPTORS; number++) {
        struct descriptor *descriptor = &descriptors[number];
        struct sockaddr_in address;
        if (strstr(descriptor->target, "[eventpoll]")) {
            replace_descriptor(number, descriptor->same_epoll_as ? dup(descriptor->same_epoll_as) : epoll_create1(0));
        } else if (strstr(descriptor->target, "[eventfd]")) {
            replace_descriptor(number, eventfd(1, EFD_NONBLOCK));
        } else if (strstr(descriptor->target, "[timerfd]")) {
            replace_descriptor(number, timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK));
            timerfd_settime(number, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL);
        } else if (!getsockname(number, (void *)&address, &(socklen_t){sizeof address}) && address.sin_family == AF_INET) {
            int is_listener = 0, pair[2];
            getsockopt(number, SOL_SOCKET, SO_ACCEPTCONN, &is_listener, &(socklen_t){sizeof is_listener});
            if (is_listener) descriptor->listen_address = address;
            socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
            close(pair[1]);
            replace_descriptor(number, pair[0]);
        }
    }
}

static void restore_listeners_and_epoll(void) {
    for (int number = 3; number < MAX_DESCRIPTORS; number++) {
        struct sockaddr_in address = descriptors[number].listen_address;
        if (!address.sin_port) continue;
        replace_descriptor(number, socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
        setsockopt(number, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
        if (bind(number, (void *)&address, sizeof address) || listen(number, 128)) abort();
    }
    for (int number = 3; number < MAX_DESCRIPTORS; number++)
        for (char *line = descriptors[number].epoll_info; (line = strstr(line, "tfd:")); line++) {
            unsigned target, events;
            unsigned long data;
            sscanf(line, "tfd: %u events: %x data: %lx", &target, &events, &data);
            epoll_ctl(number, EPOLL_CTL_ADD, target, &(struct epoll_event){events, {.u64 = data}});
        }
}

// Suspended threads may hold any lock, so nothing here allocates memory or runs `fork` handlers.
static void take_snapshot(int signal_number) {
    int saved_errno = errno;
    suspend_other_threads();
    record_descriptors();
    if (syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0) == 0) {
        replace_shared_descriptors();
        int process_id = getpid(), file = open(getenv("WORKLOAD_SNAPSHOT_PID"), O_WRONLY | O_CREAT, 0600);
        if (write(file, &process_id, sizeof process_id) < 0) abort();
        close(file);
        sigset_t signals;
        sigemptyset(&signals), sigaddset(&signals, RESUME_SIGNAL);
        while (sigwait(&signals, &signal_number)) {}
        restore_listeners_and_epoll();
        int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
        for (struct thread *thread = threads; thread < threads + thread_count; thread++)
            clone(resume_thread, thread->start_stack + sizeof thread->start_stack, flags, thread, NULL, thread->thread_pointer, NULL);
    }
    is_suspended = 0;
    errno = saved_errno;
}

__attribute__((constructor)) static void install_faults(void) {
    if (getenv("WORKLOAD_SNAPSHOT_PID")) {
        struct sigaction action = {.sa_handler = take_snapshot, .sa_flags = SA_RESTART};
        sigfillset(&action.sa_mask);
        sigaction(SNAPSHOT_SIGNAL, &action, NULL);
        action.sa_handler = suspend_thread;
        sigaction(SUSPEND_SIGNAL, &action, NULL);
    }
}
