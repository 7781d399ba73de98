//! The names in an API's certificate that say whose API it is. A client checks one of them before it
//! sends its token, because the host proves nothing where members share a machine.
//!
//! They are in a reserved domain, for which no host is ever certified. The member's name is in the
//! middle of the first label, because it may begin or end with a hyphen and a label may not.

pub fn of_participant(name: &str) -> String {
    format!("participant-{name}-api.harbourline.invalid")
}

/// For a client that knows only its party. A participant has this name only if it hosts the party,
/// and is called the same. Any other party's name would be told to whoever begins a handshake.
pub fn of_party(name: &str) -> String {
    format!("party-{name}-api.harbourline.invalid")
}

/// All that the certificate of this participant has.
pub fn all_of(participant: &str, parties: &[String]) -> Vec<String> {
    let namesake = parties.iter().find(|party| *party == participant);
    [of_participant(participant)].into_iter().chain(namesake.map(|it| of_party(it))).collect()
}

/// For the certificate that comes from the seed whose public signing key this is.
pub fn of_keys(signing_key: &[u8; 32]) -> String {
    let id = String::from_iter(signing_key[..8].iter().map(|byte| format!("{byte:02x}")));
    format!("{KEYS_PREFIX}{id}-api.harbourline.invalid")
}

pub const KEYS_PREFIX: &str = "keys-";
