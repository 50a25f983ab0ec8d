/* TLS records straight through OpenSSL, with no memory buffers. A prototype, for timing only:
 * it takes the SSL pointer out of a private struct of CPython, once the handshake is over.
 *
 *     direct = Direct(ssl_object._sslobj); direct.open(data); direct.seal(data)
 */
#include "objects.h"
#include <dlfcn.h>
#include <string.h>
#define F(X) X(void *, BIO_meth_new, (int, const char *)) X(int, BIO_meth_set_read, (void *, void *)) \
    X(int, BIO_meth_set_write, (void *, void *)) X(int, BIO_meth_set_ctrl, (void *, void *)) \
    X(void *, BIO_new, (void *)) X(void, BIO_set_flags, (void *, int)) \
    X(void, SSL_set_bio, (void *, void *, void *)) X(int, SSL_read, (void *, void *, int)) \
    X(int, SSL_write, (void *, const void *, int))
#define DECLARE(result, name, parameters) static result(*name) parameters;
#define FIND(result, name, parameters) name = dlsym(library, #name);
F(DECLARE)
static void *method;
static char *input, output[1 << 20];
static Py_ssize_t input_size, output_size;
static int pull(void *bio, char *to, int size) {
    if (!input_size) return BIO_set_flags(bio, 9), -1;
    if (size > input_size) size = input_size;
    memcpy(to, input, size), input += size, input_size -= size;
    return size;
}
static int push(void *bio, const char *from, int size) {
    if (output_size + size > (Py_ssize_t)sizeof output) return -1;
    memcpy(output + output_size, from, size), output_size += size;
    return size;
}
static long control(void *bio, int command, long number, void *pointer) { return command == 11; }
typedef struct { PyObject_HEAD PyObject *socket; void *ssl; } Direct;
static PyObject *new_direct(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Direct *self = (Direct *)PyType_GenericAlloc(type, 0);
    void *bio = BIO_new(method);
    self->ssl = ((Direct *)PyTuple_GetItem(arguments, 0))->ssl;
    SSL_set_bio(self->ssl, bio, bio);
    return (PyObject *)self;
}
static PyObject *open_records(Direct *self, PyObject *data) {
    static char plain[1 << 19];
    int size = 0, more;
    PyBytes_AsStringAndSize(data, &input, &input_size);
    while (input_size && (more = SSL_read(self->ssl, plain + size, sizeof plain - size)) > 0)
        size += more;
    return PyBytes_FromStringAndSize(plain, size);
}
static PyObject *seal(Direct *self, PyObject *data) {
    output_size = 0;
    for (int at = 0, size = PyBytes_Size(data), more = 1; at < size && more > 0; at += more)
        more = SSL_write(self->ssl, PyBytes_AsString(data) + at, size - at);
    return PyBytes_FromStringAndSize(output, output_size);
}
static PyMethodDef methods[] = {
    {"open", (PyCFunction)open_records, METH_O}, {"seal", (PyCFunction)seal, METH_O}, {NULL}};
static PyType_Slot slots[] = {{Py_tp_new, new_direct}, {Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"direct_tls.Direct", sizeof(Direct), 0, 0, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "direct_tls", NULL, -1};
PyMODINIT_FUNC PyInit_direct_tls(void) {
    void *library = dlopen("libssl.so.3", RTLD_NOW);
    F(FIND)
    method = BIO_meth_new(0x480, "direct");
    BIO_meth_set_read(method, pull), BIO_meth_set_write(method, push);
    BIO_meth_set_ctrl(method, control);
    return module_with(&definition, &spec);
}
