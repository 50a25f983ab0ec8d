/* Mutual TLS 1.3 by OpenSSL, between buffers.
 *
 * A user's machine may lack OpenSSL's headers, so the few functions are declared here, and found in
 * the library that Python's `ssl` uses. All their types are opaque, and the same since 1.1.1. */
#include <dlfcn.h>

#include "exchange_parts.h"

#define FUNCTIONS(F)                                                                               \
    F(void *, TLS_method, void)                                                                    \
    F(void *, SSL_CTX_new, const void *)                                                           \
    F(void, SSL_CTX_free, void *)                                                                  \
    F(long, SSL_CTX_ctrl, void *, int, long, void *)                                               \
    F(int, SSL_CTX_set_num_tickets, void *, size_t)                                                \
    F(void, SSL_CTX_set_verify, void *, int, void *)                                               \
    F(int, SSL_CTX_load_verify_locations, void *, const char *, const char *)                      \
    F(int, SSL_CTX_use_certificate_chain_file, void *, const char *)                               \
    F(int, SSL_CTX_use_PrivateKey_file, void *, const char *, int)                                 \
    F(Tls *, SSL_new, void *)                                                                      \
    F(void, SSL_free, Tls *)                                                                       \
    F(void, SSL_set_bio, Tls *, void *, void *)                                                    \
    F(void *, SSL_get_rbio, const Tls *)                                                           \
    F(void *, SSL_get_wbio, const Tls *)                                                           \
    F(void *, SSL_get0_param, Tls *)                                                               \
    F(void, SSL_set_connect_state, Tls *)                                                          \
    F(void, SSL_set_accept_state, Tls *)                                                           \
    F(int, SSL_do_handshake, Tls *)                                                                \
    F(int, SSL_is_init_finished, const Tls *)                                                      \
    F(int, SSL_read, Tls *, void *, int)                                                           \
    F(int, SSL_write, Tls *, const void *, int)                                                    \
    F(int, SSL_get_error, const Tls *, int)                                                        \
    F(int, X509_VERIFY_PARAM_set1_ip_asc, void *, const char *)                                    \
    F(int, X509_VERIFY_PARAM_set1_host, void *, const char *, size_t)                              \
    F(void *, BIO_s_mem, void)                                                                     \
    F(void *, BIO_new, const void *)                                                               \
    F(int, BIO_free, void *)                                                                       \
    F(int, BIO_read, void *, void *, int)                                                          \
    F(int, BIO_write, void *, const void *, int)                                                   \
    F(size_t, BIO_ctrl_pending, void *)                                                            \
    F(void, ERR_clear_error, void)

#define DECLARE(result, name, ...) static result (*name)(__VA_ARGS__);
FUNCTIONS(DECLARE)

enum {
    SSL_CTRL_SET_MIN_PROTO_VERSION = 123, TLS1_3_VERSION = 0x0304, SSL_FILETYPE_PEM = 1,
    SSL_VERIFY_PEER = 1, SSL_VERIFY_FAIL_IF_NO_PEER_CERT = 2, SSL_ERROR_WANT_READ = 2,
    RECORD_BYTES = 16 << 10,
};

static void *context;

/* NULL, or what went wrong. */
const char *load_tls(const char *library) {
    void *loaded = dlopen(library, RTLD_NOW);
    if (!loaded) return dlerror();
#define FIND(result, name, ...) if (!(name = dlsym(loaded, #name))) return "OpenSSL lacks " #name;
    FUNCTIONS(FIND)
    return NULL;
}

/* For links that begin from now on. After a failure, none can. */
bool set_keys(const char *authority_file, const char *identity_file) {
    SSL_CTX_free(context);
    context = SSL_CTX_new(TLS_method());
    bool is_set = context && SSL_CTX_ctrl(context, SSL_CTRL_SET_MIN_PROTO_VERSION, TLS1_3_VERSION, NULL) == 1 &&
                  SSL_CTX_set_num_tickets(context, 0) == 1 && /* A resumed session shows no certificate. */
                  SSL_CTX_load_verify_locations(context, authority_file, NULL) == 1 &&
                  SSL_CTX_use_certificate_chain_file(context, identity_file) == 1 &&
                  SSL_CTX_use_PrivateKey_file(context, identity_file, SSL_FILETYPE_PEM) == 1;
    if (is_set) SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, NULL);
    else SSL_CTX_free(context), context = NULL;
    ERR_clear_error();
    return is_set;
}

/* Whichever end dialled, the far one must show a certificate for `host`. NULL on failure. */
Tls *begin_tls(const char *host, bool is_dialer) {
    Tls *tls = context && *host ? SSL_new(context) : NULL;
    void *in = BIO_new(BIO_s_mem()), *out = BIO_new(BIO_s_mem());
    bool is_ready = tls && in && out &&
                    (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host) == 1 ||
                     X509_VERIFY_PARAM_set1_host(SSL_get0_param(tls), host, 0) == 1);
    if (is_ready) {
        SSL_set_bio(tls, in, out);
        (is_dialer ? SSL_set_connect_state : SSL_set_accept_state)(tls);
        SSL_do_handshake(tls);
    } else {
        BIO_free(in), BIO_free(out), SSL_free(tls);
    }
    ERR_clear_error();
    return is_ready ? tls : NULL;
}

void end_tls(Tls *tls) { SSL_free(tls); }

bool is_handshake_done(Tls *tls) { return SSL_is_init_finished(tls); }

/* Empties `sealed`. It also takes the handshake further. False if the link must end. */
bool unseal(Tls *tls, Buffer *sealed, Buffer *plain) {
    int size = length(sealed);
    bool is_sound = BIO_write(SSL_get_rbio(tls), sealed->data + sealed->start, size) == size;
    sealed->start = sealed->end;
    while ((size = SSL_read(tls, reserve(plain, RECORD_BYTES), RECORD_BYTES)) > 0) plain->end += size;
    is_sound &= SSL_get_error(tls, size) == SSL_ERROR_WANT_READ;
    if (!is_sound) ERR_clear_error();
    return is_sound;
}

/* Empties `plain`. What the handshake has to say goes first. False if the link must end. */
bool seal(Tls *tls, Buffer *plain, Buffer *sealed) {
    int size = length(plain);
    bool is_sound = !size || SSL_write(tls, plain->data + plain->start, size) == size;
    plain->start = plain->end;
    void *out = SSL_get_wbio(tls);
    if (is_sound && (size = BIO_ctrl_pending(out))) {
        is_sound = BIO_read(out, reserve(sealed, size), size) == size;
        sealed->end += is_sound ? size : 0;
    }
    if (!is_sound) ERR_clear_error();
    return is_sound;
}
