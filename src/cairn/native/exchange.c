/* The module that starts a node's exchange and hands it sockets. See docs/developers/exchange.md. */
#include "objects.h"

#include <errno.h>

#include "exchange_parts.h"

static bool is_started;

static bool lock_if_started(void) {
    if (!is_started) return PyErr_SetString(PyExc_RuntimeError, "The exchange has not started"), false;
    return lock_exchange(), true;
}

static PyObject *unlock_and_wake(void) {
    unlock_exchange();
    exchange.wake();
    return Py_NewRef(Py_None);
}

static PyObject *start(PyObject *module, PyObject *args) {
    unsigned long long node;
    const char *library, *problem;
    PyObject *capsule;
    if (!PyArg_ParseTuple(args, "KsO", &node, &library, &capsule)) return NULL;
    if (is_started) return PyErr_Format(PyExc_RuntimeError, "A process has only one exchange");
    const Plugin *given = capsule == Py_None ? NULL : PyCapsule_GetPointer(capsule, PLUGIN_CAPSULE);
    if (PyErr_Occurred()) return NULL;
    if ((problem = load_tls(library))) return PyErr_Format(PyExc_OSError, "%s", problem);
    if ((errno = start_turns(node, given))) return PyErr_SetFromErrno(PyExc_OSError);
    is_started = true;
    return Py_NewRef(Py_None);
}

static PyObject *use_keys(PyObject *module, PyObject *args) {
    const char *authority_file, *identity_file;
    if (!PyArg_ParseTuple(args, "ss", &authority_file, &identity_file) || !lock_if_started()) return NULL;
    end_links(true, 0);
    if (set_keys(authority_file, identity_file)) return unlock_and_wake();
    unlock_exchange();
    return PyErr_Format(PyExc_OSError, "The exchange cannot load its keys");
}

static PyObject *adopt_line(PyObject *module, PyObject *args) {
    int file;
    if (!PyArg_ParseTuple(args, "i", &file) || !lock_if_started()) return NULL;
    add_line(file);
    return unlock_and_wake();
}

static PyObject *adopt_link(PyObject *module, PyObject *args) {
    int file, is_dialer;
    unsigned long long node;
    const char *host;
    if (!PyArg_ParseTuple(args, "iKsp", &file, &node, &host, &is_dialer) || !lock_if_started()) return NULL;
    add_link(file, node, host, is_dialer);
    return unlock_and_wake();
}

static PyObject *drop_link(PyObject *module, PyObject *args) {
    unsigned long long node;
    if (!PyArg_ParseTuple(args, "K", &node) || !lock_if_started()) return NULL;
    end_links(false, node);
    return unlock_and_wake();
}

static PyObject *linked_nodes(PyObject *module, PyObject *_) {
    uint64_t nodes[2 * MOST_NODES];
    if (!lock_if_started()) return NULL;
    size_t count = list_linked_nodes(nodes);
    unlock_exchange();
    PyObject *set = PySet_New(NULL);
    for (size_t i = 0; set && i < count; i++) {
        PyObject *node = PyLong_FromUnsignedLongLong(nodes[i]);
        if (!node || PySet_Add(set, node)) Py_CLEAR(set);
        Py_XDECREF(node);
    }
    return set;
}

static PyObject *read_counts(PyObject *module, PyObject *_) {
    if (!lock_if_started()) return NULL;
    Counts now = counts;
    long long tick_ns = pace.tick_ns;
    unlock_exchange();
#define COUNT(name) #name, (unsigned long long)now.name
    return Py_BuildValue("{sLsKsKsKsKsK}", "tick_ns", tick_ns, COUNT(ticks), COUNT(packets), COUNT(frames),
                         COUNT(deliveries), COUNT(lost_links));
}

static PyMethodDef methods[] = {
    {"start", start, METH_VARARGS},
    {"use_keys", use_keys, METH_VARARGS},
    {"adopt_line", adopt_line, METH_VARARGS},
    {"adopt_link", adopt_link, METH_VARARGS},
    {"drop_link", drop_link, METH_VARARGS},
    {"linked_nodes", linked_nodes, METH_NOARGS},
    {"read_counts", read_counts, METH_NOARGS},
    {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "cairn.native.exchange", NULL, -1, methods};

PyMODINIT_FUNC PyInit_exchange(void) { return PyModule_Create(&definition); }
