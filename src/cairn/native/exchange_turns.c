/* The exchange's thread. In each turn it reads the lines, sends a packet on each link, reads the
 * links, and gives each process a batch. A busy cluster's turns are ticks, which all nodes take at
 * the same moments. A quiet one takes a turn as soon as anything arrives. */
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <time.h>

#include "exchange_parts.h"

enum {
    LOOKS = 4,            /* A tick has room for so many, of which the first sends. */
    LISTENING_TICKS = 32, /* One in so many wakes for each packet, to compare the clocks. */
    IDLE_MS = 100,
};
#define PAUSE_NS (1000 * MS)

Exchange exchange;
const Plugin *plugin;
Pace pace;
Counts counts;
int line_set, link_set;

/* The thread holds it except while it waits. So if the thread hangs, Python's next call does too,
 * and the supervisor replaces the process. */
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int waker;

void lock_exchange(void) { pthread_mutex_lock(&lock); }
void unlock_exchange(void) { pthread_mutex_unlock(&lock); }
static void wake(void) { eventfd_write(waker, 1); }

static int64_t read_clock(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000 * MS + now.tv_nsec;
}

int64_t steady_ns(void) { return read_clock(CLOCK_MONOTONIC); }

static void wait_for(struct pollfd *files, int count, int64_t longest_ns) {
    static int64_t woke_at;
    unlock_exchange();
    if (longest_ns > 0) ppoll(files, count, &(struct timespec){0, longest_ns}, NULL);
    lock_exchange();
    /* While it was paused, the processes went direct, and may have given up what lies here. */
    int64_t now = read_clock(CLOCK_BOOTTIME);
    if (woke_at && now > woke_at + PAUSE_NS) end_lines(), end_links(true, 0);
    woke_at = now;
}

/* Until the shared clock shows `due_ns`, which is at most a tick away. */
static void wait_until(int64_t due_ns, bool listens) {
    for (int64_t left; (left = due_ns - pace.clock_offset_ns - steady_ns()) > 0;) {
        struct pollfd links = {link_set, POLLIN};
        wait_for(&links, listens, left);
        if (links.revents) read_links();
        /* A link that has ended, or has room again, stays ready until it is dealt with. */
        if (links.revents) watch_links(steady_ns()), listens = !has_blocked_link();
    }
}

static void send_step(void) {
    read_lines();
    if (plugin) plugin->before_sending(steady_ns());
    send_packets();
}

static void deliver_step(void) {
    int64_t now = steady_ns();
    watch_links(now);
    if (plugin) plugin->before_delivering(now);
    deliver(now);
}

static void take_tick(void) {
    int64_t tick_ns = pace.tick_ns, due_ns = ((steady_ns() + pace.clock_offset_ns) / tick_ns + 1) * tick_ns;
    bool listens = counts.ticks++ % LISTENING_TICKS == 0;
    wait_until(due_ns, listens);
    send_step();
    for (int look = 1; look < LOOKS && (look == 1 || lacks_packets(due_ns)); look++) {
        wait_until(due_ns + look * tick_ns / LOOKS, listens);
        read_links();
        deliver_step();
    }
}

static void take_quiet_turn(void) {
    struct pollfd files[] = {{line_set, POLLIN}, {link_set, POLLIN}, {waker, POLLIN}};
    wait_for(files, 3, IDLE_MS * MS);
    if (files[2].revents) eventfd_read(waker, &(eventfd_t){0});
    if (files[1].revents) read_links();
    send_step();
    deliver_step();
}

static void *run(void *_) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    prctl(PR_SET_NAME, "exchange");
    lock_exchange();
    for (;;) {
        (pace.tick_ns ? take_tick : take_quiet_turn)();
        int64_t before_ns = pace.tick_ns;
        pace.tick_ns = agreed_tick_ns();
        if (pace.tick_ns != before_ns) deliver(steady_ns());
        wait_for(NULL, 0, 0); /* Python gets the lock even if every tick is late. */
    }
    return NULL;
}

/* Zero, or the number of an error. */
int start_turns(uint64_t own_node, const Plugin *given) {
    line_set = epoll_create1(EPOLL_CLOEXEC), link_set = epoll_create1(EPOLL_CLOEXEC);
    waker = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (line_set < 0 || link_set < 0 || waker < 0) return errno;
    exchange = (Exchange){own_node, to_node, to_process, wake};
    pace.clock_offset_ns = read_clock(CLOCK_REALTIME) - steady_ns();
    if ((plugin = given)) plugin->attach(&exchange);
    pthread_t thread;
    return pthread_create(&thread, NULL, run, NULL);
}
