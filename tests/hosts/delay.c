// Joins two TAP devices by a link that delays and loses packets, and keeps their order. Many kernels lack netem.
// Usage: delay FD FD DELAY_US JITTER_US LOSS

#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

struct packet {
    int64_t due_ns;
    size_t length;
    char bytes[];
};

struct direction {
    int from, to;
    int queue[2];  // A pipe of pointers to packets.
};

static double delay_us, jitter_us, loss;

static void *receive(void *argument) {
    struct direction *direction = argument;
    unsigned short seed[3] = {(unsigned short)getpid(), (unsigned short)direction->from, (unsigned short)time(NULL)};
    char bytes[1 << 16];
    for (ssize_t length; (length = read(direction->from, bytes, sizeof bytes)) > 0;) {
        if (erand48(seed) < loss) continue;
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        struct packet *packet = malloc(sizeof *packet + length);
        packet->due_ns = now.tv_sec * 1000000000 + now.tv_nsec + (int64_t)(1e3 * (delay_us + jitter_us * erand48(seed)));
        packet->length = length;
        memcpy(packet->bytes, bytes, length);
        if (write(direction->queue[1], &packet, sizeof packet) < 0) break;
    }
    exit(1);
}

static void *deliver(void *argument) {
    struct direction *direction = argument;
    for (struct packet *packet; read(direction->queue[0], &packet, sizeof packet) > 0; free(packet)) {
        struct timespec due = {packet->due_ns / 1000000000, packet->due_ns % 1000000000};
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
        if (write(direction->to, packet->bytes, packet->length) < 0) continue;  // That device is down.
    }
    exit(1);
}

int main(int count, char **arguments) {
    if (count != 6) return 2;
    delay_us = atof(arguments[3]), jitter_us = atof(arguments[4]), loss = atof(arguments[5]);
    struct direction directions[2];
    for (int side = 0; side < 2; side++) {
        struct direction *direction = &directions[side];
        direction->from = atoi(arguments[1 + side]), direction->to = atoi(arguments[2 - side]);
        pthread_t thread;
        if (pipe(direction->queue) || pthread_create(&thread, NULL, receive, direction) ||
            pthread_create(&thread, NULL, deliver, direction))
            return 1;
    }
    return pause();
}
