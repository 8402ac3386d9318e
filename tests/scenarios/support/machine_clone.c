// Extends machine_snapshot.c to a copy that can run beside its original. Its TCP connections are closed, and
// it listens CLONE_PORT_OFFSET below each port that the original still has.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <sys/socket.h>

enum { CLONE_PORT_OFFSET = 5000 };

static int bind_free_port(int descriptor, const void *address, socklen_t length) {
    if (!bind(descriptor, (const struct sockaddr *)address, length)) return 0;
    struct sockaddr_in moved = *(const struct sockaddr_in *)address;
    moved.sin_port = htons(ntohs(moved.sin_port) - CLONE_PORT_OFFSET);
    return bind(descriptor, (struct sockaddr *)&moved, sizeof moved);
}

#define CLOSES_CONNECTIONS
#define bind bind_free_port
#include "machine_snapshot.c"
