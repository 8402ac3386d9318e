// An LD_PRELOAD library that delays or fails the syncs and writes below one directory.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
/* The control file: sync delay in ms, errno of syncs, errno of writes, whether statvfs reports no space, and a path filter. */
static volatile struct { int sync_delay_ms, sync_errno, write_errno, is_full; char path_filter[64]; } *control;
static const char *store_directory;
static int journal_fd = -1, sync_count;
__attribute__((constructor)) static void initialize(void) {
    if (!getenv("FAULT_CONTROL_FILE")) return;
    control = mmap(0, 80, PROT_READ, MAP_SHARED, open(getenv("FAULT_CONTROL_FILE"), O_RDONLY), 0);
    store_directory = getenv("FAULT_STORE_DIRECTORY");
    journal_fd = open(getenv("FAULT_JOURNAL_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
}
static int read_store_path(int fd, char *path) {
    char link[40];
    if (!control) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 511);
    if (length < 0) return 0;
    path[length] = 0;
    size_t prefix_length = strlen(store_directory);
    return !strncmp(path, store_directory, prefix_length) && (path[prefix_length] == '/' || !path[prefix_length]);
}
static int matches_filter(const char *path) { return strstr(path, (const char *)control->path_filter) != 0; }
static long read_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}
static int sync_file(int fd, long number) {
    char path[512], line[800], content[32] = {0};
    struct stat status;
    if (!read_store_path(fd, path)) return syscall(number, fd);
    if (getenv("FAULT_KILL_AT_SYNC") && __sync_add_and_fetch(&sync_count, 1) == atoi(getenv("FAULT_KILL_AT_SYNC"))) kill(getpid(), 9);
    fstat(fd, &status);
    if (strstr(path, "NESTSIG_WATERMARK")) { int copy = open(path, O_RDONLY); pread(copy, content, 32, 0); close(copy); }
    for (long start_ms = read_time_ms(); matches_filter(path) && read_time_ms() - start_ms < control->sync_delay_ms;) usleep(950);
    if (control->sync_errno && matches_filter(path)) { errno = control->sync_errno; return -1; }
    int length = snprintf(line, 700, "%s %ld ", path + strlen(store_directory), (long)status.st_size);
    for (int index = 0; index < 32; index++) length += sprintf(line + length, "%02x", content[index] & 255);
    line[length++] = '\n';
    syscall(SYS_write, journal_fd, line, length);
    return 0;
}
int fsync(int fd) { return sync_file(fd, SYS_fsync); }
int fdatasync(int fd) { return sync_file(fd, SYS_fdatasync); }
ssize_t write(int fd, const void *buffer, size_t count) {
    char path[512];
    if (control && control->write_errno && read_store_path(fd, path) && matches_filter(path)) { errno = control->write_errno; return -1; }
    return syscall(SYS_write, fd, buffer, count);
}
int statvfs(const char *path, struct statvfs *result) {
    int status = ((int (*)(const char *, struct statvfs *))dlsym(RTLD_NEXT, "statvfs"))(path, result);
    if (control && control->is_full) result->f_bavail = result->f_bfree = 0;
    return status;
}
