//! A PKCS#11 token: it holds a key that wraps others, and a governor's signing key. Neither can leave it.
//!
//! Each use loads the module, logs in, and unloads it again. Uses are rare, and none is on a trade's path.

use std::fmt::Display;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use base::{Fingerprint, NodeError};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::aead::GcmParams;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The token counts wrong PINs, and locks itself after a few. So nothing may try again by itself.
pub const WRONG_PIN: &str = "WRONG_PIN";
const PIN_VARIABLE: &str = "HARBOURLINE_PIN";
const TURN_PATIENCE: Duration = Duration::from_secs(30);
const NONCE_BYTES: usize = 12;
const TAG_BITS: u32 = 128;
/// The object identifier of Ed25519 (RFC 8410), in DER.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// A process may initialise a module only once at a time.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// Which token, and how to log in. None of it is secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pkcs11Token {
    /// The vendor's shared library.
    pub module: PathBuf,
    /// The token's label.
    pub token: String,
    /// The label of the AES key that wraps.
    pub key_label: String,
    /// Without one, the PIN is in `HARBOURLINE_PIN`.
    pub pin_file: Option<PathBuf>,
}

impl Pkcs11Token {
    /// Encrypts with AES-256-GCM. The token's key is made now, if it has none of that label.
    pub(crate) fn wrap(
        &self,
        secret: &[u8],
        nonce: [u8; NONCE_BYTES],
    ) -> Result<Vec<u8>, NodeError> {
        self.with_session(|session| {
            let key = match find(session, ObjectClass::SECRET_KEY, Attribute::Label(self.label()))?
                .pop()
            {
                Some(key) => key,
                None => {
                    let uses = [
                        Attribute::ValueLen(32.into()),
                        Attribute::Encrypt(true),
                        Attribute::Decrypt(true),
                    ];
                    session.generate_key(
                        &Mechanism::AesKeyGen,
                        &[&kept_inside(self.label())[..], &uses].concat(),
                    )?
                }
            };
            under_nonce(nonce, |nonce| session.encrypt(&gcm(nonce)?, key, secret)).map(Ok)
        })
    }

    pub(crate) fn unwrap(&self, wrapped: &[u8]) -> Result<Vec<u8>, NodeError> {
        let is_another =
            || self.lacks(format_args!("the key `{}` that wrapped this file", self.key_label));
        let (&(mut nonce), ciphertext) = wrapped.split_first_chunk().ok_or_else(is_another)?;
        self.with_session(|session| {
            let mut refusal = is_another();
            // Machines that share a token may each have made a key of this label at once.
            for key in find(session, ObjectClass::SECRET_KEY, Attribute::Label(self.label()))? {
                let mut opened = session.decrypt(&gcm(&mut nonce)?, key, ciphertext);
                if opened.is_err() {
                    // Modules differ in how they report a tag that does not hold, and some as they do a fault.
                    // So the key is another only if it fails again, just after it has been seen to work.
                    check_opens_its_own(session, key)?;
                    opened = session.decrypt(&gcm(&mut nonce)?, key, ciphertext);
                }
                match opened {
                    Ok(secret) => return Ok(Ok(secret)),
                    Err(error) => {
                        let label = &self.key_label;
                        refusal = self
                            .lacks(format_args!("a key `{label}` that opens this file ({error})"));
                    }
                }
            }
            Ok(Err(refusal))
        })
    }

    /// Makes an Ed25519 key in the token, and returns its public half, by which it is found again.
    pub fn make_signing_key(&self, label: &str) -> Result<Fingerprint, NodeError> {
        self.with_session(|session| {
            let public = [
                Attribute::Token(true),
                Attribute::Label(label.into()),
                Attribute::EcParams(ED25519.into()),
                Attribute::Verify(true),
            ];
            let private = [&kept_inside(label.into())[..], &[Attribute::Sign(true)]].concat();
            let (public, private) =
                session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
            // Some modules give the point bare, and some in a DER octet string.
            let key = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
                [Attribute::EcPoint(point)] => {
                    point.last_chunk().copied().ok_or(Error::InvalidValue)?
                }
                _ => return Err(Error::InvalidValue),
            };
            for half in [public, private] {
                session.update_attributes(half, &[Attribute::Id(key.into())])?;
            }
            Ok(Ok(Fingerprint(key)))
        })
    }

    /// Pure Ed25519, over `message` as it is.
    pub fn sign(&self, key: Fingerprint, message: &[u8]) -> Result<Vec<u8>, NodeError> {
        self.with_session(|session| {
            let Some(private) =
                find(session, ObjectClass::PRIVATE_KEY, Attribute::Id(key.0.into()))?.pop()
            else {
                return Ok(Err(self.lacks(format_args!("the signing key {key:.16}"))));
            };
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            session.sign(&mechanism, private, message).map(Ok)
        })
    }

    /// `work` fails on the outside if the module does, and on the inside for a reason of its own.
    fn with_session<T>(
        &self,
        work: impl FnOnce(&Session) -> Result<Result<T, NodeError>, Error>,
    ) -> Result<T, NodeError> {
        let (_alone, path) = (ONE_AT_A_TIME.lock(), self.module.display());
        let module = Pkcs11::new(&self.module).map_err(|error| {
            let message = format!(
                "cannot load the PKCS#11 module {path} ({error}); install it, or correct its path"
            );
            NodeError::permanent("PKCS11_MODULE_MISSING", message)
        })?;
        let (pin, _turn) = (self.pin()?, take_turn(&self.module));
        let log_in_and_work = || {
            module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
            let is_ours =
                |slot: &_| module.get_token_info(*slot).is_ok_and(|it| it.label() == self.token);
            let Some(slot) = module.get_slots_with_token()?.into_iter().find(is_ours) else {
                let message = format!(
                    "the module {path} has no token `{}`; connect it, or correct the label",
                    self.token
                );
                return Ok(Err(NodeError::transient("PKCS11_FAILED", message)));
            };
            let session = module.open_rw_session(slot)?;
            session.login(UserType::User, Some(&pin))?;
            work(&session)
        };
        let done = log_in_and_work();
        // The work is done or has failed, and a module that does not close changes neither.
        let _ = module.finalize();
        done.unwrap_or_else(|error| Err(self.explain(&error)))
    }

    fn explain(&self, error: &Error) -> NodeError {
        let (token, source) = (&self.token, self.pin_source());
        match error {
            Error::Pkcs11(
                RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
                _,
            ) => NodeError::permanent(
                WRONG_PIN,
                format!("the token `{token}` refuses the PIN in {source}; correct it"),
            ),
            Error::Pkcs11(RvError::PinLocked | RvError::PinExpired, _) => NodeError::permanent(
                WRONG_PIN,
                format!(
                    "the PIN of the token `{token}` is locked or has expired; have its officer set another"
                ),
            ),
            _ => NodeError::transient(
                "PKCS11_FAILED",
                format!(
                    "the token `{token}` failed ({error}); look at the module's own settings and log"
                ),
            ),
        }
    }

    fn pin(&self) -> Result<AuthPin, NodeError> {
        let pin = match &self.pin_file {
            Some(path) => input::read_text(path).ok(),
            None => std::env::var(PIN_VARIABLE).ok(),
        };
        pin.map(|pin| pin.trim_end_matches(['\r', '\n']).into()).ok_or_else(|| {
            let message = format!(
                "cannot read the PIN of the token `{}`; put it in {}",
                self.token,
                self.pin_source()
            );
            NodeError::permanent("PIN_MISSING", message)
        })
    }

    fn pin_source(&self) -> String {
        self.pin_file.as_ref().map_or(PIN_VARIABLE.to_owned(), |path| path.display().to_string())
    }

    fn label(&self) -> Vec<u8> {
        self.key_label.clone().into()
    }

    fn lacks(&self, what: impl Display) -> NodeError {
        let message = format!("the token `{}` lacks {what}; use the token that has it", self.token);
        NodeError::permanent("PKCS11_KEY_MISSING", message)
    }
}

/// A machine's nodes start together, and not every module bears that: while one process logs in to
/// SoftHSM, another may find no such token. So they take turns, by a lock on the module's
/// file. One that cannot have the lock goes ahead, or a process that hangs would keep all others down.
fn take_turn(module: &Path) -> Option<File> {
    let (file, began) = (File::open(module).ok()?, Instant::now());
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock))
        && began.elapsed() < TURN_PATIENCE
    {
        std::thread::sleep(Duration::from_millis(10));
    }
    Some(file)
}

fn kept_inside(label: Vec<u8>) -> [Attribute; 5] {
    [
        Attribute::Label(label),
        Attribute::Token(true),
        Attribute::Private(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
    ]
}

fn find(
    session: &Session,
    class: ObjectClass,
    name: Attribute,
) -> Result<Vec<ObjectHandle>, Error> {
    session.find_objects(&[Attribute::Class(class), name])
}

fn gcm(nonce: &mut [u8; NONCE_BYTES]) -> Result<Mechanism<'_>, Error> {
    GcmParams::new(nonce, &[], u64::from(TAG_BITS).into()).map(Mechanism::AesGcm)
}

/// Returns the nonce that was used, followed by the ciphertext.
///
/// Some modules choose the nonce themselves and write it over ours, and some of those refuse any
/// buffer but one of zeros. A module that left the zeros there would repeat its nonce.
fn under_nonce(
    mut nonce: [u8; NONCE_BYTES],
    encrypt: impl Fn(&mut [u8; NONCE_BYTES]) -> Result<Vec<u8>, Error>,
) -> Result<Vec<u8>, Error> {
    let ciphertext = encrypt(&mut nonce).or_else(|refusal| {
        nonce = [0; NONCE_BYTES];
        encrypt(&mut nonce).ok().filter(|_| nonce != [0; NONCE_BYTES]).ok_or(refusal)
    })?;
    Ok([&nonce[..], &ciphertext].concat())
}

fn check_opens_its_own(session: &Session, key: ObjectHandle) -> Result<(), Error> {
    let sealed =
        under_nonce(crate::secret::random(), |it| session.encrypt(&gcm(it)?, key, &[0; 32]))?;
    let (&(mut nonce), ciphertext) = sealed.split_first_chunk().ok_or(Error::InvalidValue)?;
    session.decrypt(&gcm(&mut nonce)?, key, ciphertext).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_module_may_demand_a_zeroed_nonce_only_if_it_fills_that_in() {
        let strict = |chosen: u8| {
            move |nonce: &mut [u8; NONCE_BYTES]| match std::mem::replace(
                nonce,
                [chosen; NONCE_BYTES],
            ) {
                given if given == [0; NONCE_BYTES] => Ok(vec![chosen]),
                _ => Err(Error::InvalidValue),
            }
        };
        assert_eq!(under_nonce([1; NONCE_BYTES], strict(7)).unwrap(), [7; NONCE_BYTES + 1]);
        under_nonce([1; NONCE_BYTES], strict(0)).unwrap_err();
    }
}
