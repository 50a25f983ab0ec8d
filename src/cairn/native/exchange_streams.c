/* Buffers, and non-blocking sockets that carry messages. */
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "exchange_parts.h"

enum { READ_BYTES = 128 << 10, MOST_READ_BYTES = 1 << 20, MOST_IDLE_BYTES = 1 << 20, MOST_READY = 256 };

void release(Buffer *buffer) {
    free(buffer->data);
    *buffer = (Buffer){0};
}

/* Room for `size` more bytes. The caller adds what it has used to `end`. */
char *reserve(Buffer *buffer, size_t size) {
    size_t kept = length(buffer);
    if (!kept && buffer->room > MOST_IDLE_BYTES) release(buffer);
    if (!kept) buffer->start = buffer->end = 0;
    if (buffer->end + size > buffer->room) {
        if (buffer->start) memmove(buffer->data, buffer->data + buffer->start, kept);
        buffer->start = 0, buffer->end = kept;
        /* Twice what is kept, or a backlog would be moved again for each message. */
        if (2 * kept + size > buffer->room) buffer->data = realloc(buffer->data, buffer->room = 3 * kept + size);
        if (!buffer->data) abort(); /* The supervisor starts this process again. */
    }
    return buffer->data + buffer->end;
}

void put(Buffer *buffer, Head head, const void *body) {
    char *at = reserve(buffer, sizeof head + head.size);
    memcpy(at, &head, sizeof head);
    if (head.size) memcpy(at + sizeof head, body, head.size);
    buffer->end += sizeof head + head.size;
}

static void watch(Stream *stream, int operation) {
    struct epoll_event event = {EPOLLIN | (stream->is_blocked ? EPOLLOUT : 0), {.ptr = stream}};
    if (epoll_ctl(stream->set, operation, stream->file, &event)) stream->is_ended = true;
}

void open_stream(Stream *stream, int file, int set) {
    *stream = (Stream){.is_open = true, .file = file, .set = set};
    watch(stream, EPOLL_CTL_ADD);
}

void close_stream(Stream *stream) {
    watch(stream, EPOLL_CTL_DEL); /* Closing does not do that while a copy of the file is open. */
    close(stream->file);
    release(&stream->received);
    release(&stream->unsent);
    stream->is_open = false;
}

static bool is_transient(int error) { return error == EAGAIN || error == EINTR; }

/* Reads a bounded amount, so that one stream cannot keep the others waiting. */
size_t read_stream(Stream *stream, Buffer *into) {
    size_t total = 0;
    for (ssize_t got = READ_BYTES; got == READ_BYTES && total < MOST_READ_BYTES;) {
        got = recv(stream->file, reserve(into, READ_BYTES), READ_BYTES, MSG_DONTWAIT);
        if (got > 0) into->end += got, total += got;
        else if (!total && (!got || !is_transient(errno))) stream->is_ended = true;
    }
    return total;
}

void write_stream(Stream *stream) {
    Buffer *unsent = &stream->unsent;
    if (!is_live(stream) || !length(unsent)) return;
    ssize_t sent = send(stream->file, unsent->data + unsent->start, length(unsent), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent > 0) unsent->start += sent;
    if ((sent < 0 && !is_transient(errno)) || length(unsent) > MOST_UNSENT_BYTES) stream->is_ended = true;
    if (stream->is_blocked != (length(unsent) > 0)) {
        stream->is_blocked = !stream->is_blocked;
        watch(stream, EPOLL_CTL_MOD);
    }
}

/* The body of the next whole message, or NULL. It lasts until the stream is read again. */
const char *next_message(Stream *stream, Head *head) {
    Buffer *received = &stream->received;
    if (stream->is_ended || length(received) < sizeof *head) return NULL;
    const char *at = received->data + received->start;
    memcpy(head, at, sizeof *head);
    if (head->size > MOST_BODY_BYTES) stream->is_ended = true;
    if (stream->is_ended || length(received) - sizeof *head < head->size) return NULL;
    received->start += sizeof *head + head->size;
    return at + sizeof *head;
}

void read_ready(int set, void (*read_one)(Stream *stream)) {
    struct epoll_event events[MOST_READY];
    int count = epoll_wait(set, events, MOST_READY, 0);
    for (int i = 0; i < count; i++)
        if (events[i].events != EPOLLOUT && is_live(events[i].data.ptr)) read_one(events[i].data.ptr);
}
