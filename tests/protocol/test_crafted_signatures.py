"""Our verifier agrees with libsodium where verifiers are known to differ.

Keys and R are of small, mixed and prime order, in canonical and other encodings, and S is reduced
or not. Mixed points satisfy the equation only for some messages, so each case has many.
"""

import hashlib
import itertools
import random

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

from cairn.protocol.signing import encode_base64, verify_signature

P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def add(a, b):
    t = D * a[0] * b[0] * a[1] * b[1]
    x, y = a[0] * b[1] + a[1] * b[0], a[1] * b[1] + a[0] * b[0]
    return x * pow(1 + t, -1, P) % P, y * pow(1 - t, -1, P) % P


def times(n, point):
    total = (0, 1)
    for bit in bin(n)[2:]:
        total = add(total, total)
        total = add(total, point) if bit == "1" else total
    return total


def lift(y):
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    roots = [x for x in (root, root * pow(2, (P - 1) // 4, P) % P) if x * x % P == square]
    return (min(roots[0], P - roots[0], key=lambda x: x % 2), y) if roots else None


def encodings(point):
    x, y = point
    ys = [y, y + P] if y < 19 else [y]
    signs = (0, 1) if x == 0 else (x % 2,)
    return [(each | sign << 255).to_bytes(32, "little") for each in ys for sign in signs]


def crafted_points():
    """Each encoding, with the logarithm of its part of prime order."""
    base = lift(4 * pow(5, -1, P) % P)
    torsions = (times(L, point) for point in map(lift, range(2, 99)) if point)
    eighth = next(point for point in torsions if times(4, point) != (0, 1))
    draw = random.Random(1)
    for scalar in (0, draw.randrange(L), draw.randrange(L)):
        for k in range(8):
            for text in encodings(add(times(scalar, base), times(k, eighth))):
                yield scalar, text
    for y in range(2, 19):
        yield 0, (P + y).to_bytes(32, "little")


def libsodium_accepts(key, message, signature):
    try:
        crypto_sign_open(signature + message, key)
    except BadSignatureError:
        return False
    return True


def test_crafted_signatures_are_judged_as_libsodium_judges_them():
    points, accepted = list(crafted_points()), 0
    for (a, key), (r, nonce), number in itertools.product(points, points, range(8)):
        message = b"%d" % number
        s = (r + int.from_bytes(hashlib.sha512(nonce + key + message).digest(), "little") * a) % L
        for given in (s, s + L, s + 8 * L):
            signature = nonce + given.to_bytes(32, "little")
            expected = libsodium_accepts(key, message, signature)
            assert verify_signature(key, message, encode_base64(signature)) == expected
            accepted += expected
    assert accepted > 200
