/* Puts together the pieces of requests that llhttp has parsed. http.pyi says how it is used. */

#include "objects.h"

#include <poll.h>
#include <string.h>

#define MAX_HEADERS 100
#define MAX_LENGTH_BYTES 100 /* llhttp allows any number of leading zeros, and `int` does not. */
#define SHORT_CHUNK_BYTES 1024

static struct {
    PyObject *get_http_version, *get_method, *is_whole, *should_keep_alive, *should_upgrade,
        *unread, *unread_bytes;
} names;

typedef struct {
    PyObject_HEAD
    PyObject *new_request;
    PyObject *connection;
    PyObject *requests;
    PyObject *parser;
    PyObject *target;
    PyObject *headers;
    PyObject *upgrade;
    PyObject *arriving;
    Py_ssize_t head_bytes;
} Reader;
OWNS_REFERENCES(Reader, new_request, arriving)

static bool start_head(Reader *self) {
    self->head_bytes = 0;
    return give(&self->target, PyBytes_FromString("")) && give(&self->headers, PyDict_New());
}

static PyObject *none_if(bool ok) { return ok ? Py_NewRef(Py_None) : NULL; }

static PyObject *new_reader(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *new_request, *connection, *requests;
    if (!PyArg_ParseTuple(arguments, "OOO!", &new_request, &connection, &PyList_Type, &requests))
        return NULL;
    Reader *self = Reader_allocate(type);
    if (!self) return NULL;
    assign(&self->new_request, new_request);
    assign(&self->connection, connection);
    assign(&self->requests, requests);
    if (!start_head(self)) Py_CLEAR(self);
    return (PyObject *)self;
}

static PyObject *stop(Reader *self, PyObject *unused) {
    Reader_clear((PyObject *)self);
    return none_if(start_head(self));
}

static PyObject *use_parser(Reader *self, PyObject *parser) {
    assign(&self->parser, parser);
    assign(&self->upgrade, Py_None);
    return none_if(true);
}

static PyObject *on_url(Reader *self, PyObject *part) {
    return none_if(give(&self->target, PySequence_Concat(self->target, part)));
}

static PyObject *lower_case(PyObject *bytes) {
    char *text;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(bytes, &text, &size) < 0) return NULL;
    PyObject *copy = PyBytes_FromStringAndSize(NULL, size);
    if (!copy) return NULL;
    char *lower = PyBytes_AsString(copy);
    for (Py_ssize_t i = 0; i < size; i++)
        lower[i] = text[i] >= 'A' && text[i] <= 'Z' ? text[i] - 'A' + 'a' : text[i];
    return copy;
}

/* The first of a repeated header counts. But it is the last address that our own proxy added. */
static bool add_header(PyObject *headers, PyObject *name, PyObject *value) {
    if (PyBytes_CheckExact(value) && PyBytes_Size(value) > MAX_LENGTH_BYTES &&
        strcmp(PyBytes_AsString(name), "content-length") == 0) {
        PyErr_SetString(PyExc_ValueError, "The body's length has too many digits");
        return false;
    }
    int is_repeated = PySequence_Contains(headers, name);
    if (is_repeated < 0) return false;
    if (!is_repeated || strcmp(PyBytes_AsString(name), "x-forwarded-for") == 0)
        return PyDict_SetItem(headers, name, value) == 0;
    if (strcmp(PyBytes_AsString(name), "transfer-encoding") != 0) return true;
    PyErr_SetString(PyExc_ValueError, "The body's framing is ambiguous");
    return false;
}

static PyObject *on_header(Reader *self, PyObject *const *arguments, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "A header is a name and a value");
    PyObject *name = lower_case(arguments[0]);
    bool ok = name && add_header(self->headers, name, arguments[1]);
    Py_XDECREF(name);
    return none_if(ok);
}

/* As text, and without the scheme and host of an absolute URL. */
static PyObject *local_target(PyObject *target) {
    char *text;
    Py_ssize_t size;
    if (PyBytes_AsStringAndSize(target, &text, &size) < 0) return NULL;
    char *end = text + size;
    if (size > 0 && text[0] == 'h') {
        char *slashes = memmem(text, size, "//", 2);
        text = slashes ? memchr(slashes + 2, '/', end - (slashes + 2)) : NULL;
    }
    return text ? PyUnicode_DecodeLatin1(text, end - text, NULL) : PyUnicode_FromString("/");
}

static PyObject *make_request(Reader *self, PyObject *parser, PyObject *target, PyObject *headers) {
    PyObject *text = local_target(target);
    PyObject *method = text ? CALL_METHOD(parser, names.get_method) : NULL;
    PyObject *version = method ? CALL_METHOD(parser, names.get_http_version) : NULL;
    PyObject *keep_alive = version ? CALL_METHOD(parser, names.should_keep_alive) : NULL;
    PyObject *make = Py_NewRef(self->new_request), *connection = Py_NewRef(self->connection);
    PyObject *request =
        keep_alive ? CALL(make, connection, method, text, version, headers, keep_alive) : NULL;
    Py_DECREF(connection);
    Py_DECREF(make);
    Py_XDECREF(keep_alive);
    Py_XDECREF(version);
    Py_XDECREF(method);
    Py_XDECREF(text);
    return request;
}

static bool take_head(Reader *self, PyObject *parser, PyObject *target, PyObject *headers) {
    Py_ssize_t count = PyDict_Size(headers);
    if (count > MAX_HEADERS) PyErr_SetString(PyExc_ValueError, "There are too many headers");
    if (count < 0 || count > MAX_HEADERS || !start_head(self)) return false;
    int is_upgrade = truth_of(CALL_METHOD(parser, names.should_upgrade));
    if (is_upgrade < 0) return false;
    if (is_upgrade) return give(&self->upgrade, PyTuple_Pack(2, target, headers));
    return give(&self->arriving, make_request(self, parser, target, headers)) &&
           PyList_Append(self->requests, self->arriving) == 0;
}

static PyObject *on_headers_complete(Reader *self, PyObject *unused) {
    PyObject *parser = Py_NewRef(self->parser);
    PyObject *target = Py_NewRef(self->target), *headers = Py_NewRef(self->headers);
    bool ok = take_head(self, parser, target, headers);
    Py_DECREF(headers);
    Py_DECREF(target);
    Py_DECREF(parser);
    return none_if(ok);
}

/* Short chunks are joined, or they would take many times their size. */
static bool add_chunk(PyObject *unread, PyObject *chunk) {
    Py_ssize_t count = PyList_Size(unread);
    if (count < 0) return false;
    PyObject *last = count ? PyList_GetItem(unread, count - 1) : NULL;
    if (!last || !PyBytes_CheckExact(last) || PyBytes_Size(last) >= SHORT_CHUNK_BYTES)
        return PyList_Append(unread, chunk) == 0;
    PyObject *joined = PySequence_Concat(last, chunk);
    return joined && PyList_SetItem(unread, count - 1, joined) == 0;
}

static bool count_unread(PyObject *request, Py_ssize_t more) {
    PyObject *before = PyObject_GetAttr(request, names.unread_bytes);
    Py_ssize_t size = before ? PyLong_AsSsize_t(before) : -1;
    PyObject *after = PyErr_Occurred() ? NULL : PyLong_FromSsize_t(size + more);
    bool ok = after && PyObject_SetAttr(request, names.unread_bytes, after) == 0;
    Py_XDECREF(after);
    Py_XDECREF(before);
    return ok;
}

static PyObject *on_body(Reader *self, PyObject *chunk) {
    if (!PyBytes_CheckExact(chunk)) return PyErr_Format(PyExc_TypeError, "A chunk is bytes");
    self->head_bytes = 0;
    PyObject *request = Py_NewRef(self->arriving);
    PyObject *unread = PyObject_GetAttr(request, names.unread);
    bool ok = unread && add_chunk(unread, chunk) && count_unread(request, PyBytes_Size(chunk));
    Py_XDECREF(unread);
    Py_DECREF(request);
    return none_if(ok);
}

static PyObject *on_message_complete(Reader *self, PyObject *unused) {
    PyObject *request = Py_NewRef(self->arriving);
    assign(&self->arriving, Py_None);
    bool ok = request == Py_None || PyObject_SetAttr(request, names.is_whole, Py_True) == 0;
    Py_DECREF(request);
    PyDict_Clear(self->headers); /* Trailers must not become the next request's headers. */
    return none_if(ok);
}

static PyObject *is_hung_up(PyObject *module, PyObject *socket) {
    struct pollfd question = {.fd = PyObject_AsFileDescriptor(socket), .events = POLLRDHUP};
    if (question.fd < 0) return NULL;
    /* A signal interrupts the call only if there is nothing to report. */
    return PyBool_FromLong(poll(&question, 1, 0) > 0);
}

static PyMethodDef methods[] = {
    {"stop", (PyCFunction)stop, METH_NOARGS},
    {"use_parser", (PyCFunction)use_parser, METH_O},
    {"on_url", (PyCFunction)on_url, METH_O},
    {"on_header", (PyCFunction)(void *)on_header, METH_FASTCALL},
    {"on_headers_complete", (PyCFunction)on_headers_complete, METH_NOARGS},
    {"on_body", (PyCFunction)on_body, METH_O},
    {"on_message_complete", (PyCFunction)on_message_complete, METH_NOARGS},
    {NULL},
};
static PyMemberDef members[] = {
    {"headers", T_OBJECT_EX, offsetof(Reader, headers), READONLY},
    {"upgrade", T_OBJECT_EX, offsetof(Reader, upgrade), READONLY},
    {"arriving", T_OBJECT_EX, offsetof(Reader, arriving), READONLY},
    {"parser", T_OBJECT_EX, offsetof(Reader, parser), READONLY},
    {"head_bytes", T_PYSSIZET, offsetof(Reader, head_bytes)},
    {NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_new, new_reader},     {Py_tp_dealloc, Reader_free}, {Py_tp_traverse, Reader_traverse},
    {Py_tp_clear, Reader_clear}, {Py_tp_methods, methods},     {Py_tp_members, members},
    {0},
};
static PyType_Spec spec = {"cairn.native.http.RequestReader", sizeof(Reader), 0,
                           Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_IMMUTABLETYPE, slots};
static PyMethodDef functions[] = {{"is_hung_up", is_hung_up, METH_O}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "cairn.native.http", NULL, -1, functions};

PyMODINIT_FUNC PyInit_http(void) {
    bool ok = INTERN(get_http_version) && INTERN(get_method) && INTERN(is_whole) &&
              INTERN(should_keep_alive) && INTERN(should_upgrade) && INTERN(unread) &&
              INTERN(unread_bytes);
    return ok ? module_with(&definition, &spec) : NULL;
}
