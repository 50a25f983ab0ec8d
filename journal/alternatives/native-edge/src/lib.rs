//! Ed25519 and TLS records in Rust. Measured, and not kept: see journal/no-native-module.md.

use std::io::{Read, Write};
use std::sync::Arc;

use aws_lc_rs::digest::{Context, SHA512};
use aws_lc_rs::signature::Ed25519KeyPair;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::Scalar;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::{pem::PemObject, CertificateDer, PrivateKeyDer};

fn error(cause: impl std::fmt::Display) -> PyErr {
    PyValueError::new_err(cause.to_string())
}

/// A public key, decoded once. One that libsodium would refuse verifies nothing.
#[pyclass(frozen)]
struct Key {
    bytes: [u8; 32],
    negated: Option<EdwardsPoint>,
}

#[pymethods]
impl Key {
    #[new]
    fn new(bytes: [u8; 32]) -> Self {
        let point = CompressedEdwardsY(bytes).decompress();
        let sound = point.filter(|p| p.compress().0 == bytes && !p.is_small_order());
        Self { bytes, negated: sound.map(|p| -p) }
    }

    /// As libsodium does: a canonical S, no R of small order, and no cofactor in the equation.
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        let (Some(key), 64) = (self.negated, signature.len()) else { return false };
        let (r, s) = signature.split_at(32);
        let s: Option<Scalar> = Scalar::from_canonical_bytes(s.try_into().unwrap()).into();
        let Some(s) = s else { return false };
        let mut hash = Context::new(&SHA512);
        [r, &self.bytes, message].iter().for_each(|part| hash.update(part));
        let h = Scalar::from_bytes_mod_order_wide(hash.finish().as_ref().try_into().unwrap());
        let expected = EdwardsPoint::vartime_double_scalar_mul_basepoint(&h, &key, &s);
        expected.compress().0 == r && !expected.is_small_order()
    }
}

#[pyclass(frozen)]
struct Signer(Ed25519KeyPair);

#[pymethods]
impl Signer {
    #[new]
    fn new(seed: &[u8]) -> PyResult<Self> {
        Ed25519KeyPair::from_seed_unchecked(seed).map(Self).map_err(error)
    }

    fn sign<'py>(&self, py: Python<'py>, message: &[u8]) -> Bound<'py, PyBytes> {
        PyBytes::new(py, self.0.sign(message).as_ref())
    }
}

#[pyclass(frozen)]
struct Config(Arc<rustls::ServerConfig>);

#[pymethods]
impl Config {
    /// rustls reads no system policy. P-384 is what the measuring machine's policy chose.
    #[new]
    fn new(certificate: &str, key: &str) -> PyResult<Self> {
        let mut provider = default_provider();
        provider.kx_groups = vec![kx_group::SECP384R1];
        let chain = CertificateDer::pem_file_iter(certificate).map_err(error)?;
        let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .map_err(error)?
            .with_no_client_auth()
            .with_single_cert(
                chain.collect::<Result<_, _>>().map_err(error)?,
                PrivateKeyDer::from_pem_file(key).map_err(error)?,
            )
            .map_err(error)?;
        config.send_tls13_tickets = 1;
        Ok(Self(Arc::new(config)))
    }
}

#[pyclass(unsendable)]
struct Session(rustls::ServerConnection);

#[pymethods]
impl Session {
    #[new]
    fn new(config: &Config) -> PyResult<Self> {
        let mut connection = rustls::ServerConnection::new(config.0.clone()).map_err(error)?;
        connection.set_buffer_limit(None);
        Ok(Self(connection))
    }

    /// The records for this plain text, after any that were due already.
    fn seal<'py>(&mut self, py: Python<'py>, plain: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
        self.0.writer().write_all(plain)?;
        let mut records = Vec::with_capacity(plain.len() + 256);
        while self.0.wants_write() {
            self.0.write_tls(&mut records)?;
        }
        Ok(PyBytes::new(py, &records))
    }

    /// The plain text, whether records are due, and whether the client has closed.
    fn open<'py>(
        &mut self,
        py: Python<'py>,
        mut records: &[u8],
    ) -> PyResult<(Bound<'py, PyBytes>, bool, bool)> {
        let (mut plain, mut is_over) = (Vec::new(), false);
        while !records.is_empty() && !is_over {
            self.0.read_tls(&mut records).map_err(error)?;
            let state = self.0.process_new_packets().map_err(error)?;
            let start = plain.len();
            plain.resize(start + state.plaintext_bytes_to_read(), 0);
            self.0.reader().read_exact(&mut plain[start..]).map_err(error)?;
            is_over = state.peer_has_closed();
        }
        Ok((PyBytes::new(py, &plain), self.0.wants_write(), is_over))
    }
}

#[pymodule]
fn native_edge(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Key>()?;
    module.add_class::<Signer>()?;
    module.add_class::<Config>()?;
    module.add_class::<Session>()
}
