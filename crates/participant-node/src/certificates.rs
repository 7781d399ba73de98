//! A certificate for the API from each seed, so that a rotation leaves a thief with none that counts.
//!
//! Each seed gives an authority of its own, and a server name. A client that trusts only those of the
//! announced seed cannot be fooled with anything from an older copy of the `keys` folder.

use std::path::Path;
use std::time::SystemTime;

use api::server_name;
use base::NodeError;
use envelope::{Keychain, SecretKeys};
use parking_lot::Mutex;
use shell::{Authority, Credentials};

/// The name that a client must ask for, and the authority that it must trust.
pub fn api_authority(keys: &SecretKeys) -> Result<(String, Authority), NodeError> {
    let secret = keys.own_key("harbourline api authority").fingerprint(&[]);
    Ok((server_name::of_keys(&keys.public().signing), Authority::derive(&secret)?))
}

/// Seeds are added while the node runs. Any stranger can ask for a name, so the file is read only if it has changed.
pub(super) fn from_seeds(seed_file: &Path) -> impl Fn(&str) -> Option<Credentials> + use<> {
    let seed_file = seed_file.to_owned();
    let last_read = Mutex::new(None::<((SystemTime, u64), Keychain)>);
    move |name| {
        name.strip_prefix(server_name::KEYS_PREFIX)?;
        let mut last_read = last_read.lock();
        if let Ok(stamp) = seed_file.metadata().and_then(|it| Ok((it.modified()?, it.len())))
            && last_read.as_ref().is_none_or(|(read, _)| *read != stamp)
            && let Ok(keys) = link::read_keys(&seed_file)
        {
            *last_read = Some((stamp, keys));
        }
        let mut keys = last_read.as_ref()?.1.iter();
        let keys = keys.find(|it| server_name::of_keys(&it.public().signing) == name)?;
        api_authority(keys).and_then(|(_, it)| it.issue_for_api(name)).ok()
    }
}
