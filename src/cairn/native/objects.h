/* What the native types have in common. */

#include <Python.h>
#include <stdbool.h>
#include <stddef.h>
#include <structmember.h>

/* The running Python does the counting. The macros of 3.11 know nothing of later releases' immortal
 * objects, such as b"", and would wear their counts down to zero. */
#undef Py_INCREF
#undef Py_XINCREF
#undef Py_DECREF
#undef Py_XDECREF
#undef Py_NewRef
#undef Py_XNewRef
#define Py_INCREF(object) Py_IncRef((PyObject *)(object))
#define Py_DECREF(object) Py_DecRef((PyObject *)(object))
#define Py_XINCREF Py_INCREF
#define Py_XDECREF Py_DECREF

/* For a struct whose references to Python objects lie together, from `first` to `last`.
 * They are None, and never NULL, both before the object is set up and after it is cleared. */
#define OWNS_REFERENCES(Type, first, last)                                                         \
    enum { Type##_count = (offsetof(Type, last) - offsetof(Type, first)) / sizeof(void *) + 1 };   \
    static PyObject **Type##_references(PyObject *self) {                                          \
        return (PyObject **)((char *)self + offsetof(Type, first));                                \
    }                                                                                              \
    static Type *Type##_allocate(PyTypeObject *type) {                                             \
        PyObject *self = PyType_GenericAlloc(type, 0);                                             \
        for (int i = 0; self && i < Type##_count; i++)                                             \
            Type##_references(self)[i] = Py_NewRef(Py_None);                                       \
        return (Type *)self;                                                                       \
    }                                                                                              \
    static int Type##_traverse(PyObject *self, visitproc visit, void *arg) {                       \
        Py_VISIT(Py_TYPE(self));                                                                   \
        for (int i = 0; i < Type##_count; i++) Py_VISIT(Type##_references(self)[i]);               \
        return 0;                                                                                  \
    }                                                                                              \
    static int Type##_clear(PyObject *self) {                                                      \
        for (int i = 0; i < Type##_count; i++) assign(&Type##_references(self)[i], Py_None);       \
        return 0;                                                                                  \
    }                                                                                              \
    static void Type##_free(PyObject *self) {                                                      \
        PyObject *type = (PyObject *)Py_TYPE(self);                                                \
        PyObject_GC_UnTrack(self);                                                                 \
        for (int i = 0; i < Type##_count; i++) Py_DECREF(Type##_references(self)[i]);              \
        PyObject_GC_Del(self);                                                                     \
        Py_DECREF(type);                                                                           \
    }

/* `*field = value`, taking over the caller's reference. False, with no change, for NULL. */
static inline bool give(PyObject **field, PyObject *value) {
    if (!value) return false;
    PyObject *old = *field;
    *field = value;
    Py_DECREF(old);
    return true;
}

/* `*field = value`, with a reference of its own. */
static inline void assign(PyObject **field, PyObject *value) { give(field, Py_NewRef(value)); }

/* Drops a call's result. False if the call raised. */
static inline bool succeeded(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

/* Drops a call's result, and gives its truth, or -1 if the call raised. */
static inline int truth_of(PyObject *result) {
    int truth = result ? PyObject_IsTrue(result) : -1;
    Py_XDECREF(result);
    return truth;
}

/* A module that holds one type. */
static inline PyObject *module_with(PyModuleDef *definition, PyType_Spec *spec) {
    PyObject *module = PyModule_Create(definition);
    PyObject *type = module ? PyType_FromSpec(spec) : NULL;
    if (!type || PyModule_AddType(module, (PyTypeObject *)type) < 0) Py_CLEAR(module);
    Py_XDECREF(type);
    return module;
}

#define CALL(...) PyObject_CallFunctionObjArgs(__VA_ARGS__, NULL)
#define CALL_METHOD(...) PyObject_CallMethodObjArgs(__VA_ARGS__, NULL)
/* Fills a field of the module's `names`. */
#define INTERN(name) (names.name = PyUnicode_InternFromString(#name))
